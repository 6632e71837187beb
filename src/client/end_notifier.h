#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "client/controller_session.h"
#include "protocol/client.pb.h"
#include "protocol/codec.h"

namespace privacy_relay {

// Tells a stream's other relays and every controller where it ended, for subscribers that lose the primary
// before its last frame. Whoever does not answer within a second is skipped.
class EndNotifier : private ConnectionHandler {
 public:
  // `on_done` runs once, from a timer, and may destroy the notifier. Without a notice that is immediate.
  EndNotifier(Runtime& runtime, std::function<void()> on_done)
      : runtime_(runtime), timer_(runtime.create_timer(std::move(on_done))) {
    timer_->arm_at(runtime.now());
  }

  // `connection` leads to `relay`, or is nullptr.
  void notify_relay(const wire::RelayEndpoint& relay, std::unique_ptr<Connection> connection,
                    const wire::PublishOpen& notice) {
    connections_.push_back(connection ? std::move(connection)
                                      : runtime_.connect(relay.address(), Role::kRelay, *this));
    connections_.back()->set_handler(*this);
    send_proto(*connections_.back(), MessageType::kPublishOpen, notice);
    timer_->arm_at(runtime_.now() + kTimeout);
  }

  void notify_controllers(ControllerSession& controllers, const wire::ResumeRequest& notice) {
    const auto on_response = [this](const wire::PlacementResponse& /*response*/) {
      ++response_count_;
      complete_if_answered();
    };
    requests_ = controllers.send_to_followers(MessageType::kResumeRequest, notice, kTimeout, on_response);
    requests_.push_back(controllers.send_request(MessageType::kResumeRequest, notice, kTimeout, on_response));
    timer_->arm_at(runtime_.now() + kTimeout);
  }

 private:
  static constexpr Duration kTimeout = 1s;

  void on_message(Connection& connection, const Message& message) override {
    if (message.type != MessageType::kPong) {
      on_closed(connection, {});
    }
  }

  void on_closed(Connection& connection, const std::string& /*reason*/) override {
    std::erase_if(connections_, [&](const auto& entry) { return entry.get() == &connection; });
    complete_if_answered();
  }

  void complete_if_answered() {
    if (connections_.empty() && response_count_ == requests_.size()) {
      timer_->arm_at(runtime_.now());
    }
  }

  Runtime& runtime_;
  std::unique_ptr<Timer> timer_;
  std::vector<std::unique_ptr<Connection>> connections_;
  std::vector<std::unique_ptr<PlacementRequest>> requests_;
  std::size_t response_count_ = 0;
};

}  // namespace privacy_relay
