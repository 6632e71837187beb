#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "protocol/admission.pb.h"
#include "protocol/controller_links.h"

namespace privacy_relay {

// The frame counts of the most recently ended streams, for subscribers that have lost their relays (P2).
// Every controller sends its whole log to each other one on a new connection, and then each new entry. An
// end therefore survives for as long as any controller that has it runs until another one is reachable.
class StreamEndLog : private ControllerLinks::Observer {
 public:
  // About 10 MB, and 100 minutes of 40,000 streams that last 20 minutes each.
  static constexpr std::size_t kMaxEndCount = 200'000;

  struct Entry {
    CreatorId creator{};
    SequenceNumber end_sequence{};
    TimePoint record_time;
  };

  StreamEndLog(Runtime& runtime, const std::vector<std::string>& peer_addresses, const Metrics& metrics);

  // Returns false, and changes nothing, if the stream's end is already known.
  bool add_end(const wire::StreamEnd& end);
  // Returns null if the end is unknown, or the stream belongs to another creator.
  [[nodiscard]] const Entry* find_end(StreamId stream, CreatorId creator) const;

 private:
  void on_link_up(std::size_t peer_index) override { sent_counts_[peer_index] = 0; }
  void on_link_message(std::size_t /*peer_index*/, const Message& /*message*/) override {}
  void send_new_ends();

  Runtime& runtime_;
  absl::btree_map<StreamId, Entry> entries_;
  std::deque<StreamId> order_;  // Oldest first.
  std::size_t evicted_count_ = 0;
  ControllerLinks peers_;
  std::vector<std::size_t> sent_counts_;  // By peer. Includes evicted entries.
  std::size_t tick_count_ = 0;
  prometheus::Gauge& size_gauge_;
  PeriodicTimer send_timer_;
};

}  // namespace privacy_relay
