#pragma once

#include <optional>
#include <vector>

#include "foundation/net/edge_poller.h"

namespace privacy_relay {

class Channel;

// The pending reads and writes of the channels whose peers are all nodes, or all clients. While one channel
// is handled, the memory of the next two is prefetched.
class ChannelGroup {
 public:
  explicit ChannelGroup(Poller& poller) : poller_(poller) {}

  void enable_edge_triggering();
  // Null unless edge triggering is enabled; channels then use a Watcher that calls schedule_read().
  [[nodiscard]] EdgePoller* get_edge_poller() { return edge_poller_ ? &*edge_poller_ : nullptr; }

  // read_channels() must run before `channel` is destroyed.
  void schedule_read(Channel& channel) { readable_channels_.push_back(&channel); }
  void schedule_service(Channel& channel) { scheduled_channels_.push_back(&channel); }
  [[nodiscard]] bool has_scheduled_read() const { return !readable_channels_.empty(); }
  [[nodiscard]] bool has_scheduled_service() const { return !scheduled_channels_.empty(); }

  // The caller must follow these two with Poller::rethrow_exception().
  // Returns the number of channels that were readable.
  std::size_t read_channels();
  // Channels that its callbacks schedule in this group wait for the next call.
  void service_channels(const std::function<void(Channel&)>& destroy_channel);

 private:
  Poller& poller_;
  std::optional<EdgePoller> edge_poller_;
  std::vector<Channel*> readable_channels_;
  std::vector<Channel*> scheduled_channels_;
};

}  // namespace privacy_relay
