#pragma once

#include <deque>
#include <map>

#include "base/types.h"
#include "protocol/common.pb.h"

namespace privacy_relay {

// What the leader remembers of streams that have recently ended. Their frame counts are in StreamEndLog.
class EndedStreams {
 public:
  // `is_resumable` means that a timeout ended the stream while its publisher may have been on another relay.
  void add_stream(TimePoint now, const wire::Placement& placement, bool is_resumable) {
    const StreamId id{placement.stream_id()};
    Record& record = records_[id];
    if (placement.generation() >= record.placement.generation()) {
      record = {placement, now, is_resumable, record.is_replaced, record.is_finished};
      record.placement.clear_end_sequence();
      end_times_.emplace_back(now, id);
    }
    expire_streams(now);
  }

  // The publisher has ended the stream, so it can neither resume nor be active anywhere.
  void mark_finished(StreamId stream) {
    if (const auto entry = records_.find(stream); entry != records_.end()) {
      entry->second.is_resumable = false;
      entry->second.is_finished = true;
    }
  }

  // A replaced stream stays ended even if its replacement ends first.
  void add_replaced_stream(TimePoint now, const wire::Placement& placement) {
    records_[StreamId{placement.stream_id()}].is_replaced = true;
    add_stream(now, placement, false);
  }

  void expire_streams(TimePoint now) {
    while (!end_times_.empty() &&
           (end_times_.size() > kMaxStreamCount || now - end_times_.front().first > kResumeDuration)) {
      // A stream that was resumed and has ended again has a later entry.
      const auto record = records_.find(end_times_.front().second);
      if (record != records_.end() && record->second.ended_at == end_times_.front().first) {
        records_.erase(record);
      }
      end_times_.pop_front();
    }
  }

  // A subscriber that lost both of its relays needs the last placement to fetch the last frames.
  // Returns null if the stream is unknown, has left its relays, or belongs to another creator.
  [[nodiscard]] const wire::Placement* find_placement(TimePoint now, StreamId stream,
                                                      CreatorId creator) const {
    const auto entry = records_.find(stream);
    const bool is_found = entry != records_.end() && now - entry->second.ended_at <= kLocateDuration &&
                          CreatorId{entry->second.placement.creator_id()} == creator;
    return is_found ? &entry->second.placement : nullptr;
  }

  // True if the stream has ended with this placement or a later one.
  [[nodiscard]] bool has_ended(const wire::Placement& placement) const {
    const auto entry = records_.find(StreamId{placement.stream_id()});
    return entry != records_.end() && entry->second.placement.generation() >= placement.generation();
  }

  [[nodiscard]] bool is_resumable(StreamId stream) const {
    const auto entry = records_.find(stream);
    return entry != records_.end() && entry->second.is_resumable;
  }

  [[nodiscard]] bool is_replaced(StreamId stream) const {
    const auto entry = records_.find(stream);
    return entry != records_.end() && entry->second.is_replaced;
  }

  [[nodiscard]] bool is_finished(StreamId stream) const {
    const auto entry = records_.find(stream);
    return entry != records_.end() && entry->second.is_finished;
  }

  static constexpr Duration kResumeDuration = 30s;
  // As long as a relay keeps an ended stream.
  static constexpr Duration kLocateDuration = 5s;

 private:
  static constexpr std::size_t kMaxStreamCount = 50'000;

  struct Record {
    wire::Placement placement;
    TimePoint ended_at;
    bool is_resumable = false;
    bool is_replaced = false;
    bool is_finished = false;
  };

  std::map<StreamId, Record> records_;
  std::deque<std::pair<TimePoint, StreamId>> end_times_;
};

}  // namespace privacy_relay
