#include "controller/admission/stream_end_log.h"

#include <algorithm>

namespace privacy_relay {
namespace {

constexpr Duration kSendPeriod = 20ms;
// Sends a full log in 2 s, in steps that do not delay health updates.
constexpr std::size_t kMaxEndsPerMessage = 2000;
// An empty message exposes a connection to a host that has restarted without closing it.
constexpr std::size_t kTicksPerHeartbeat = 25;

}  // namespace

StreamEndLog::StreamEndLog(Runtime& runtime, const std::vector<std::string>& peer_addresses,
                           const Metrics& metrics)
    : runtime_(runtime),
      peers_(runtime, peer_addresses, {MessageType::kStreamEnds, {}}),
      sent_counts_(peer_addresses.size()),
      size_gauge_(metrics.add_gauge("recorded_stream_ends", "Ended streams whose frame count is known.")),
      send_timer_(runtime, kSendPeriod, [this] { send_new_ends(); }) {
  peers_.add_observer(*this);
}

bool StreamEndLog::add_end(const wire::StreamEnd& end) {
  const Entry entry{CreatorId{end.creator_id()}, SequenceNumber{end.end_sequence()}, runtime_.now()};
  if (!entries_.try_emplace(StreamId{end.stream_id()}, entry).second) {
    return false;
  }
  order_.push_back(StreamId{end.stream_id()});
  if (order_.size() > kMaxEndCount) {
    entries_.erase(order_.front());
    order_.pop_front();
    ++evicted_count_;
  }
  size_gauge_.Set(static_cast<double>(order_.size()));
  return true;
}

const StreamEndLog::Entry* StreamEndLog::find_end(StreamId stream, CreatorId creator) const {
  const auto entry = entries_.find(stream);
  return entry != entries_.end() && entry->second.creator == creator ? &entry->second : nullptr;
}

void StreamEndLog::send_new_ends() {
  const bool is_heartbeat_due = ++tick_count_ % kTicksPerHeartbeat == 0;
  for (std::size_t peer_index = 0; peer_index < peers_.size(); ++peer_index) {
    const std::size_t begin_index = std::max(sent_counts_[peer_index], evicted_count_) - evicted_count_;
    const std::size_t end_index = std::min(order_.size(), begin_index + kMaxEndsPerMessage);
    if (!peers_.is_up(peer_index) || (begin_index == end_index && !is_heartbeat_due)) {
      continue;
    }
    wire::StreamEnds message;
    for (std::size_t index = begin_index; index < end_index; ++index) {
      const Entry& entry = entries_.at(order_[index]);
      wire::StreamEnd& end = *message.add_ends();
      end.set_stream_id(to_integer(order_[index]));
      end.set_creator_id(to_integer(entry.creator));
      end.set_end_sequence(to_integer(entry.end_sequence));
    }
    peers_.send(peer_index, MessageType::kStreamEnds, message);
    sent_counts_[peer_index] = evicted_count_ + end_index;
  }
}

}  // namespace privacy_relay
