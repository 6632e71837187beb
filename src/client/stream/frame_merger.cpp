#include "client/stream/frame_merger.h"

#include <algorithm>
#include <utility>

#include "protocol/hedging.h"

namespace privacy_relay {
namespace {

// A subscriber that is further behind is catching up on the current relay's output. It also bounds the
// memory.
constexpr std::uint64_t kMaxHedgeLead = 64;

bool is_final(const OutputFrame& frame) {
  return !frame.black_reason || !is_provisional(*frame.black_reason);
}

}  // namespace

void FrameMerger::reset(SequenceNumber sequence) {
  cursor_ = sequence;
  ordered_.clear();
  hedged_.clear();
}

void FrameMerger::add_ordered_frames(OutputFrame frame, std::uint64_t frame_count, TimePoint expiry_time) {
  const SequenceNumber end_sequence = frame.sequence + frame_count;
  if (frame.black_reason == BlackReason::kForced) {
    hedged_.clear();
  }
  if (frame.sequence == cursor_ && frame_count == 1 && ordered_.empty() && is_final(frame)) {
    deliver_frame(frame);
  } else if (end_sequence > get_ordered_end()) {
    ordered_.push_back({std::move(frame), end_sequence, expiry_time});
  }
}

void FrameMerger::add_hedged_frame(OutputFrame frame, TimePoint expiry_time) {
  const SequenceNumber sequence = frame.sequence;
  if (sequence >= cursor_ && sequence < cursor_ + kMaxHedgeLead) {
    hedged_.try_emplace(sequence, Entry{std::move(frame), sequence + 1, expiry_time});
  }
}

TimePoint FrameMerger::deliver_frames(TimePoint now, TimePoint min_skip_time) {
  while (!ordered_.empty() || !hedged_.empty()) {
    Entry* ordered = ordered_.empty() ? nullptr : &ordered_.front();
    Entry* hedged = hedged_.empty() ? nullptr : &hedged_.begin()->second;
    if (hedged != nullptr && hedged->frame.sequence == cursor_ &&
        (ordered == nullptr || !is_final(ordered->frame))) {
      deliver_frame(hedged->frame);
    } else if (ordered != nullptr) {
      // Hedged frames arrive in order, so a later one shows that this one has no copy.
      if (!is_final(ordered->frame) && hedged == nullptr && now < ordered->expiry_time) {
        return ordered->expiry_time;
      }
      deliver_frame(ordered->frame);
    } else if (const TimePoint skip_time = std::max(hedged->expiry_time, min_skip_time); now < skip_time) {
      return skip_time;
    } else {
      OutputFrame black{.stream = hedged->frame.stream,
                        .black_reason = BlackReason::kNotRetained,
                        .arrival_time = now,
                        .format = hedged->frame.format,
                        .frames_per_second = hedged->frame.frames_per_second};
      deliver_frame(black);
    }
  }
  return TimePoint::max();
}

void FrameMerger::deliver_frame(OutputFrame& frame) {
  frame.sequence = std::exchange(cursor_, cursor_ + 1);
  handler_.on_frame(frame);
  if (!ordered_.empty() && ordered_.front().end_sequence == cursor_) {
    ordered_.pop_front();
  }
  if (!hedged_.empty() && hedged_.begin()->first < cursor_) {
    hedged_.erase(hedged_.begin());
  }
}

}  // namespace privacy_relay
