#pragma once

#include <deque>
#include <map>

#include "foundation/base/types.h"
#include "protocol/common.pb.h"

namespace privacy_relay::controller {

// The last placements of the streams that the leader has recently released.
class ReleasedPlacements {
 public:
  // As long as a relay keeps an ended stream.
  static constexpr Duration kLocateDuration = 5s;

  struct Entry {
    wire::Placement placement;
    TimePoint release_time;
  };

  void add_stream(TimePoint now, const wire::Placement& placement) {
    const StreamId id{placement.stream_id()};
    Entry& entry = entries_[id];
    if (placement.generation() >= entry.placement.generation()) {
      entry = {placement, now};
      release_times_.emplace_back(now, id);
    }
    expire_streams(now);
  }

  void expire_streams(TimePoint now) {
    while (!release_times_.empty() &&
           (release_times_.size() > kMaxStreamCount || now - release_times_.front().first > kRetention)) {
      // A stream that was resumed and has been released again has a later entry.
      const auto entry = entries_.find(release_times_.front().second);
      if (entry != entries_.end() && entry->second.release_time == release_times_.front().first) {
        entries_.erase(entry);
      }
      release_times_.pop_front();
    }
  }

  [[nodiscard]] const Entry* find_entry(StreamId stream) const {
    const auto entry = entries_.find(stream);
    return entry == entries_.end() ? nullptr : &entry->second;
  }

 private:
  static constexpr Duration kRetention = 60s;
  static constexpr std::size_t kMaxStreamCount = 100'000;

  std::map<StreamId, Entry> entries_;
  std::deque<std::pair<TimePoint, StreamId>> release_times_;
};

}  // namespace privacy_relay::controller
