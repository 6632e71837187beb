#pragma once

#include <span>

#include "relay/dispatch/worker_pool.h"

namespace privacy_relay::dispatch {

// The workers that serve one creator, with the creator's face kept loaded on them.
class AffinitySet {
 public:
  struct Member {
    WorkerLink* link;
    FaceHold* hold;
    TimePoint removal_time;  // TimePoint::max() while the worker is in the creator's ranking.
  };

  AffinitySet(WorkerPool& pool, CreatorId creator, double frames_per_second)
      : pool_(pool), creator_(creator), frames_per_second_(frames_per_second) {}
  AffinitySet(const AffinitySet&) = delete;
  AffinitySet& operator=(const AffinitySet&) = delete;
  ~AffinitySet();

  void set_face(FacePointer face) { face_ = std::move(face); }
  // Follows changes in the pool, and starts the face loads that are missing.
  void refresh(TimePoint now);

  [[nodiscard]] CreatorId get_creator() const { return creator_; }
  [[nodiscard]] const FacePointer& get_face() const { return face_; }
  [[nodiscard]] std::span<const Member> get_members() const { return members_; }

 private:
  void update_ranking(TimePoint now);
  void remove_expired_members(TimePoint now);
  void prepare_members();

  WorkerPool& pool_;
  CreatorId creator_;
  double frames_per_second_;
  std::size_t ranked_count_ = kAffinitySetSize;  // It never falls, because each change moves faces.
  FacePointer face_;
  std::uint64_t eligibility_version_ = 0;
  absl::InlinedVector<Member, kAffinitySetSize + 2> members_;  // Ranked members first, best first.
};

}  // namespace privacy_relay::dispatch
