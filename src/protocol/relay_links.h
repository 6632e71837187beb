#pragma once

#include <absl/container/flat_hash_map.h>
#include <google/protobuf/message_lite.h>

#include <list>
#include <memory>
#include <string>
#include <vector>

#include "protocol/runtime.h"

namespace privacy_relay {

// Sends messages to other relays by their advertised address. A connection is opened on demand, carries both
// directions and is closed when idle. Messages may be lost, or reordered by a reconnection, so senders repeat
// their state.
class RelayLinks {
 public:
  // Every observer sees every message, and ignores the types that it does not know.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void on_relay_message(const std::string& sender_address, const Message& message) = 0;
  };

  RelayLinks(Runtime& runtime, std::string own_address);
  ~RelayLinks();

  // `observer` must stay valid while the runtime runs and this object exists.
  void add_observer(Observer& observer) { observers_.push_back(&observer); }
  // Takes an accepted connection whose peer has Role::kRelay.
  void add_connection(std::unique_ptr<Connection> connection);
  // Drops the message if the relay is unreachable or has stopped reading.
  void send(const std::string& address, MessageType type, const google::protobuf::MessageLite& proto);

  [[nodiscard]] const std::string& get_own_address() const { return own_address_; }

 private:
  class Link;

  void remove_unused_links();

  Runtime& runtime_;
  std::string own_address_;
  std::vector<Observer*> observers_;
  std::list<Link> links_;
  // Two relays that connect to each other at the same time have two links; this is the one for sending.
  absl::flat_hash_map<std::string, Link*> links_by_address_;
  PeriodicTimer cleanup_timer_;
};

}  // namespace privacy_relay
