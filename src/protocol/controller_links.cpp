#include "protocol/controller_links.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "foundation/base/backoff.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kMinReconnectDelay = 50ms;
constexpr Duration kMaxReconnectDelay = 500ms;
// TCP's retransmissions back off, so after a longer partition a new connection delivers sooner. The host of a
// paused or slow controller still acknowledges.
constexpr Duration kRetransmissionTimeout = 3s;
// A controller that has stopped reading is disconnected, which bounds the send queue.
constexpr std::size_t kMaxQueuedBytes = std::size_t{16} << 20U;

}  // namespace

class ControllerLinks::Link : public ConnectionHandler {
 public:
  Link(ControllerLinks& owner, std::size_t index, std::string address)
      : owner_(owner),
        index_(index),
        address_(std::move(address)),
        timer_(owner.runtime_.create_timer([this] { on_timer(); })) {
    timer_->arm_at(owner_.runtime_.now());
  }

  [[nodiscard]] bool is_up() const { return is_reported_up_ && connection_; }

  void send(MessageType type, const Buffer& body) {
    if (!is_up()) {
      return;
    }
    if (connection_->get_queued_bytes() > kMaxQueuedBytes) {
      reset();
      return;
    }
    connection_->send(type, {}, body);
  }

  void reset() {
    if (connection_) {
      connection_.reset();
      timer_->arm_at(owner_.runtime_.now());
    }
  }

 private:
  void on_connected(Connection& connection) override {
    is_reported_up_ = true;
    connection.limit_retransmission(kRetransmissionTimeout);
    connection.send(owner_.hello_.type, {}, owner_.hello_.body);
    for (Observer* observer : owner_.observers_) {
      observer->on_link_up(index_);
    }
  }

  void on_message(Connection& /*connection*/, const Message& message) override {
    backoff_.reset();
    for (Observer* observer : owner_.observers_) {
      observer->on_link_message(index_, message);
    }
  }

  void on_closed(Connection& /*connection*/, const std::string& reason) override {
    if (!is_reported_up_ && std::exchange(connection_error_, reason) != reason) {
      spdlog::info("cannot connect to the controller at {}: {}", address_, reason);
    }
    schedule_reconnect();
  }

  void on_timer() {
    if (is_reported_up_) {
      schedule_reconnect();
    } else {
      connection_ = owner_.runtime_.connect(address_, Role::kController, *this);
    }
  }

  void schedule_reconnect() {
    connection_.reset();
    timer_->arm_at(owner_.runtime_.now() + backoff_.take_jittered_delay(owner_.runtime_.generate_random()));
    if (std::exchange(is_reported_up_, false)) {
      for (Observer* observer : owner_.observers_) {
        observer->on_link_down(index_);
      }
    }
  }

  ControllerLinks& owner_;
  std::size_t index_;
  std::string address_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Connection> connection_;
  Backoff backoff_{kMinReconnectDelay, kMaxReconnectDelay};
  bool is_reported_up_ = false;
  std::string connection_error_;  // The last one that was logged.
};

ControllerLinks::ControllerLinks(Runtime& runtime, const std::vector<std::string>& addresses, Message hello)
    : runtime_(runtime), hello_(std::move(hello)) {
  for (const std::string& address : addresses) {
    links_.push_back(std::make_unique<Link>(*this, links_.size(), address));
  }
}

ControllerLinks::~ControllerLinks() = default;

void ControllerLinks::send(std::size_t controller_index, MessageType type,
                           const google::protobuf::MessageLite& proto) {
  links_[controller_index]->send(type, serialize_proto(proto));
}

void ControllerLinks::broadcast(MessageType type, const google::protobuf::MessageLite& proto) {
  const Buffer body = serialize_proto(proto);
  for (const auto& link : links_) {
    link->send(type, body);
  }
}

void ControllerLinks::reset(std::size_t controller_index) {
  links_[controller_index]->reset();
}

bool ControllerLinks::is_up(std::size_t controller_index) const {
  return links_[controller_index]->is_up();
}

}  // namespace privacy_relay
