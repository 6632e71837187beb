#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <string>
#include <vector>

#include "protocol/runtime.h"

namespace privacy_relay {

// Returns `addresses` without the one at `own_index`.
[[nodiscard]] inline std::vector<std::string> get_peer_addresses(std::vector<std::string> addresses,
                                                                 std::size_t own_index) {
  addresses.erase(addresses.begin() + static_cast<std::ptrdiff_t>(own_index));
  return addresses;
}

// Keeps one connection to each controller, and reconnects after a failure.
class ControllerLinks {
 public:
  // Every observer sees every event, in registration order, and ignores messages of other groups.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void on_link_up(std::size_t /*controller_index*/) {}
    virtual void on_link_down(std::size_t /*controller_index*/) {}
    virtual void on_link_message(std::size_t controller_index, const Message& message) = 0;
  };

  // `hello` is the first message on each connection.
  ControllerLinks(Runtime& runtime, const std::vector<std::string>& addresses, Message hello);
  ~ControllerLinks();

  // `observer` must stay valid while the runtime runs and this object exists.
  void add_observer(Observer& observer) { observers_.push_back(&observer); }

  // Drops the message if the link is down.
  void send(std::size_t controller_index, MessageType type, const google::protobuf::MessageLite& proto);
  void broadcast(MessageType type, const google::protobuf::MessageLite& proto);
  // Closes the link and connects again. Observers are notified from a timer, not from this call.
  void reset(std::size_t controller_index);

  [[nodiscard]] bool is_up(std::size_t controller_index) const;
  [[nodiscard]] std::size_t size() const { return links_.size(); }
  [[nodiscard]] std::size_t get_majority_size() const { return links_.size() / 2 + 1; }

 private:
  class Link;

  Runtime& runtime_;
  Message hello_;
  std::vector<Observer*> observers_;
  std::vector<std::unique_ptr<Link>> links_;
};

}  // namespace privacy_relay
