#include "foundation/net/channel_group.h"

#include "foundation/base/prefetch.h"
#include "foundation/net/channel.h"

namespace privacy_relay {
namespace {

// `prefetch_channel` reads the Channel object, which is therefore prefetched one step earlier.
void visit_channels(const std::vector<Channel*>& channels, const auto& prefetch_channel, const auto& visit) {
  const std::size_t channel_count = channels.size();
  for (std::size_t index = 0; index < channel_count; ++index) {
    if (index + 2 < channel_count) {
      prefetch_object(*channels[index + 2]);
    }
    if (index + 1 < channel_count) {
      prefetch_channel(*channels[index + 1]);
    }
    visit(*channels[index]);
  }
}

}  // namespace

void ChannelGroup::enable_edge_triggering() {
  if (!edge_poller_) {
    edge_poller_.emplace(poller_);
  }
}

std::size_t ChannelGroup::read_channels() {
  if (edge_poller_) {
    for (const epoll_event& event : edge_poller_->take_events()) {
      auto* channel = static_cast<Channel*>(event.data.ptr);
      if (event.events != EPOLLIN) {
        channel->note_hangup();
      }
      readable_channels_.push_back(channel);
    }
  }
  const std::size_t channel_count = readable_channels_.size();
  visit_channels(readable_channels_, std::mem_fn(&Channel::prefetch_for_reading), [&](Channel& channel) {
    poller_.invoke_guarded([&] { channel.read_input(); });
    if (channel_count > 1) {
      channel.update_working_set();
    }
  });
  readable_channels_.clear();
  return channel_count;
}

void ChannelGroup::service_channels(const std::function<void(Channel&)>& destroy_channel) {
  const auto channel_count = std::ssize(scheduled_channels_);
  visit_channels(scheduled_channels_, std::mem_fn(&Channel::prefetch_for_writing), [&](Channel& channel) {
    poller_.invoke_guarded([&] { channel.service(); });
    if (channel.is_destructible()) {
      destroy_channel(channel);
    }
  });
  scheduled_channels_.erase(scheduled_channels_.begin(), scheduled_channels_.begin() + channel_count);
}

}  // namespace privacy_relay
