#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/types.h"
#include "protocol/common.pb.h"

namespace privacy_relay::controller {

// The last placements of the streams that the leader has recently removed. The frame counts are in
// StreamEndLog, and StreamLedger says which can resume.
class EndedStreams {
 public:
  // As long as a relay keeps an ended stream.
  static constexpr Duration kLocateDuration = 5s;

  struct Record {
    wire::Placement placement;
    TimePoint end_time;
  };

  void add_stream(TimePoint now, const wire::Placement& placement, bool was_opened) {
    const StreamId id{placement.stream_id()};
    if (was_opened) {
      opened_streams_.emplace(CreatorId{placement.creator_id()}, id);
    }
    Record& record = records_[id];
    if (placement.generation() >= record.placement.generation()) {
      record = {placement, now};
      end_times_.emplace_back(now, id);
    }
    expire_streams(now);
  }

  void expire_streams(TimePoint now) {
    while (!end_times_.empty() &&
           (end_times_.size() > kMaxStreamCount || now - end_times_.front().first > kRetention)) {
      // A stream that was resumed and has ended again has a later entry.
      const auto record = records_.find(end_times_.front().second);
      if (record != records_.end() && record->second.end_time == end_times_.front().first) {
        opened_streams_.erase({CreatorId{record->second.placement.creator_id()}, record->first});
        records_.erase(record);
      }
      end_times_.pop_front();
    }
  }

  [[nodiscard]] const Record* find_record(StreamId stream) const {
    const auto entry = records_.find(stream);
    return entry == records_.end() ? nullptr : &entry->second;
  }

  // Returns the oldest opened stream of `creator` after `previous_stream`, or 0.
  [[nodiscard]] StreamId find_next_opened_stream(CreatorId creator, StreamId previous_stream) const {
    const auto entry = opened_streams_.upper_bound({creator, previous_stream});
    return entry != opened_streams_.end() && entry->first == creator ? entry->second : StreamId{};
  }

 private:
  static constexpr Duration kRetention = 60s;
  static constexpr std::size_t kMaxStreamCount = 100'000;

  std::map<StreamId, Record> records_;
  std::set<std::pair<CreatorId, StreamId>> opened_streams_;  // Of records_.
  std::deque<std::pair<TimePoint, StreamId>> end_times_;
};

}  // namespace privacy_relay::controller
