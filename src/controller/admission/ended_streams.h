#pragma once

#include <deque>
#include <map>

#include "foundation/base/types.h"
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

  void add_stream(TimePoint now, const wire::Placement& placement) {
    const StreamId id{placement.stream_id()};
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
        records_.erase(record);
      }
      end_times_.pop_front();
    }
  }

  [[nodiscard]] const Record* find_record(StreamId stream) const {
    const auto entry = records_.find(stream);
    return entry == records_.end() ? nullptr : &entry->second;
  }

 private:
  static constexpr Duration kRetention = 60s;
  static constexpr std::size_t kMaxStreamCount = 100'000;

  std::map<StreamId, Record> records_;
  std::deque<std::pair<TimePoint, StreamId>> end_times_;
};

}  // namespace privacy_relay::controller
