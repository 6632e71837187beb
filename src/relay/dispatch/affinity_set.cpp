#include "relay/dispatch/affinity_set.h"

#include <algorithm>

namespace privacy_relay::dispatch {
namespace {

// A displaced worker keeps the face for this long, so that a worker that flaps causes no repeated loads.
constexpr Duration kRemovalDelay = 10s;
// Members for each worker that the stream alone would keep busy.
constexpr double kMembersPerBusyWorker = 2;
// Up to this many members are prepared without pacing: enough for three attempts.
constexpr std::size_t kUrgentMemberCount = 3;

}  // namespace

AffinitySet::~AffinitySet() {
  for (const Member& member : members_) {
    member.link->release_face(creator_);
  }
}

void AffinitySet::refresh(TimePoint now) {
  // Workers leave and return one by one in a stall of all. Following that would load every face again.
  if (!members_.empty() && pool_.is_in_outage(now)) {
    remove_expired_members(now);
    return;
  }
  const std::size_t needed_count =
      std::min(static_cast<std::size_t>(kMembersPerBusyWorker * frames_per_second_ *
                                        pool_.get_worker_seconds_per_frame()),
               pool_.get_affinity_candidates().size());
  if (std::exchange(eligibility_version_, pool_.get_eligibility_version()) !=
          pool_.get_eligibility_version() ||
      needed_count > ranked_count_) {
    ranked_count_ = std::max(ranked_count_, needed_count);
    update_ranking(now);
  }
  remove_expired_members(now);
  prepare_members();
}

void AffinitySet::update_ranking(TimePoint now) {
  for (Member& member : members_) {
    member.removal_time = std::min(member.removal_time, now + kRemovalDelay);
  }
  std::ptrdiff_t rank = 0;
  for (WorkerLink* link : rank_workers(creator_, pool_.get_affinity_candidates(), ranked_count_)) {
    auto* member = std::find_if(members_.begin(), members_.end(),
                                [&](const Member& other) { return other.link == link; });
    if (member == members_.end()) {
      member = &members_.emplace_back(Member{link, &link->acquire_face(creator_), {}});
    }
    member->removal_time = TimePoint::max();
    std::rotate(members_.begin() + rank++, member, member + 1);
  }
}

void AffinitySet::remove_expired_members(TimePoint now) {
  for (std::size_t index = members_.size(); index-- > 0;) {
    const Member& member = members_[index];
    if (index >= 2 * ranked_count_ || member.removal_time <= now || member.link->is_closed()) {
      member.link->release_face(creator_);
      members_.erase(members_.begin() + static_cast<std::ptrdiff_t>(index));
    }
  }
}

void AffinitySet::prepare_members() {
  if (!face_) {
    return;
  }
  const auto is_prepared = [&](const Member& member) {
    return member.hold->get_state(*face_) != FaceHold::State::kAbsent;
  };
  auto prepared_count = static_cast<std::size_t>(std::ranges::count_if(
      members_, [&](const Member& member) { return member.link->is_healthy() && is_prepared(member); }));
  for (const Member& member : members_) {
    if (face_->reference.empty() && member.link->is_ready()) {
      member.link->load_face(*member.hold, *face_);
    }
    if (member.removal_time != TimePoint::max() || is_prepared(member) || !member.link->is_healthy()) {
      continue;
    }
    const bool is_urgent = prepared_count++ < kUrgentMemberCount;
    if (!member.link->is_congested() && (is_urgent || pool_.get_face_load_pacer().try_acquire_token())) {
      member.link->load_face(*member.hold, *face_);
    }
  }
}

}  // namespace privacy_relay::dispatch
