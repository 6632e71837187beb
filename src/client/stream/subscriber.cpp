#include "client/stream/subscriber.h"

#include <utility>

#include "client/stream/stream_cursor.h"

namespace privacy_relay {

Subscriber::Subscriber(Runtime& runtime, ControllerSession& controllers, TokenProvider get_token)
    : runtime_(runtime),
      controllers_(controllers),
      get_token_(std::move(get_token)),
      relays_(std::make_unique<RelayPool>(runtime)) {}

Subscriber::~Subscriber() = default;

std::unique_ptr<Subscription> Subscriber::subscribe(const SubscriptionOptions& options,
                                                    SubscriptionHandler& handler) {
  return std::make_unique<StreamCursor>(runtime_, controllers_, *relays_, get_token_, options, handler);
}

void Subscriber::set_reading_enabled(bool is_enabled) {
  relays_->set_reading_enabled(is_enabled);
}

}  // namespace privacy_relay
