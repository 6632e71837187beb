#pragma once

#include <deque>
#include <map>

#include "base/types.h"
#include "protocol/common.pb.h"

namespace privacy_relay::controller {

// Why the leader has recently removed each stream. The frame counts are in StreamEndLog.
class EndedStreams {
 public:
  // As long as a publisher tries to resume.
  static constexpr Duration kResumeDuration = 60s;
  // As long as a relay keeps an ended stream.
  static constexpr Duration kLocateDuration = 5s;

  enum class Cause : std::uint8_t {
    kEnded,     // By its publisher, or because it was never opened.
    kTimedOut,  // Its publisher may be offline or on another relay, and may resume.
    kReplaced,  // Final, even if the replacement ends first.
  };

  struct Record {
    wire::Placement placement;
    Cause cause{};
    TimePoint end_time;
  };

  void add_stream(TimePoint now, const wire::Placement& placement, Cause cause) {
    const StreamId id{placement.stream_id()};
    Record& record = records_[id];
    if (record.cause != Cause::kReplaced &&
        (cause == Cause::kReplaced || placement.generation() >= record.placement.generation())) {
      record = {placement, cause, now};
      end_times_.emplace_back(now, id);
    }
    expire_streams(now);
  }

  void expire_streams(TimePoint now) {
    while (!end_times_.empty() &&
           (end_times_.size() > kMaxStreamCount || now - end_times_.front().first > kResumeDuration)) {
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

  [[nodiscard]] bool has_cause(StreamId stream, Cause cause) const {
    const Record* record = find_record(stream);
    return record != nullptr && record->cause == cause;
  }

 private:
  static constexpr std::size_t kMaxStreamCount = 100'000;

  std::map<StreamId, Record> records_;
  std::deque<std::pair<TimePoint, StreamId>> end_times_;
};

}  // namespace privacy_relay::controller
