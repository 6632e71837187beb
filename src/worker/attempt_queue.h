#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "foundation/base/buffer.h"
#include "worker/face_cache.h"

namespace privacy_relay::worker {

struct Attempt {
  SessionId session{};
  DispatchHeader header;
  Buffer input;
  CachedFacePointer face;  // Null if the creator has no reference face.
  TimePoint arrival_time;
  TimePoint deadline;

  [[nodiscard]] bool is_burst() const { return (header.flags & kDispatchBurst) != 0; }
  // Includes the time for which the frame waited at the relay.
  [[nodiscard]] Duration get_age(TimePoint now) const {
    return now - std::min(arrival_time, deadline - kFrameDeadline);
  }
  [[nodiscard]] bool has_face_in(CachedFace::State state) const { return face && face->state == state; }
};

// Attempts that wait for a slot, in deadline order with burst attempts last. It holds few attempts, so it
// is a sorted vector, which allocates nothing in steady state.
class AttemptQueue {
 public:
  explicit AttemptQueue(std::size_t max_count) : max_count_(max_count) {}

  // Burst attempts may fill only half of the queue.
  [[nodiscard]] bool has_room_for(const Attempt& attempt) const;
  // The number of attempts that would start before `attempt` and have a deadline after `now`.
  [[nodiscard]] std::size_t count_ahead_of(const Attempt& attempt, TimePoint now) const;
  void insert(Attempt attempt);

  // Returns the first attempt that satisfies `predicate`, or null. Any change invalidates the pointer.
  template <typename Predicate>
  [[nodiscard]] const Attempt* find_first(Predicate predicate) const {
    for (const Attempt& attempt : attempts_) {
      if (predicate(attempt)) {
        return &attempt;
      }
    }
    return nullptr;
  }
  // `attempt` must be a result of find_first().
  Attempt remove(const Attempt* attempt);

  [[nodiscard]] std::size_t size() const { return attempts_.size(); }
  [[nodiscard]] std::size_t get_burst_count() const { return burst_count_; }

 private:
  std::size_t max_count_;
  std::vector<Attempt> attempts_;
  std::size_t burst_count_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace privacy_relay::worker
