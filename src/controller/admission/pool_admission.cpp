#include "controller/admission/pool_admission.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "controller/admission/placement_errors.h"

namespace privacy_relay::controller {
namespace {

// After a rebuild, for publishers whose relays were both lost with the previous leader.
constexpr Duration kReservationDuration = 5s;

}  // namespace

PoolAdmission::PoolAdmission(const Context& context, std::string name, double previous_frames_per_second,
                             double dispatches_per_frame)
    : name_(std::move(name)),
      runtime_(context.runtime),
      health_(context.health),
      capacity_(context.capacities.get_capacity(name_)),
      table_(context.table),
      allocations_(context.allocations),
      reconciler_(context.reconciler),
      previous_frames_per_second_(previous_frames_per_second),
      dispatches_per_frame_(dispatches_per_frame) {}

void PoolAdmission::add_relay(const RelayMember& node) {
  // While a change of verifier rolls out, relays may need more dispatches than this controller's file says.
  dispatches_per_frame_ = std::max<double>(dispatches_per_frame_, node.hello.dispatches_per_frame());
}

bool PoolAdmission::update_percentiles() {
  const LoadPercentiles previous = std::exchange(
      percentiles_, LoadPercentiles::compute(table_.get_streams(), [this](const AdmittedStream& stream) {
        return stream.epoch > 0 && stream.get_worker_pool() == name_ ? stream.assignment.frames_per_second()
                                                                     : 0;
      }));
  return percentiles_ != previous;
}

bool PoolAdmission::update_median_share() {
  std::vector<double> shares;
  double shed_rate = 0;
  for (const auto& [address, relay] : allocations_.get_all()) {
    if (relay.node != nullptr && relay.node->is_live && relay.node->load.pool_share() > 0 &&
        relay.node->get_worker_pool() == name_) {
      shares.push_back(relay.node->load.pool_share());
      // Its cutoff may be above all of its own streams.
      const bool is_shedding = relay.node->load.shed_stream_count() > 0;
      shed_rate += is_shedding ? (1 - shares.back()) * relay.primary_load.frames_per_second : 0;
    }
  }
  std::ranges::sort(shares);
  const double share = shares.empty() ? 0 : shares[shares.size() / 2];
  mean_share_ = 1 - shed_rate / std::max(table_.get_total_load(name_).frames_per_second, 1.0);
  // Relays follow only a recent median.
  if (std::exchange(median_share_, share) == share &&
      (share == 0 || runtime_.now() < share_time_ + kFrameDeadline)) {
    return false;
  }
  share_time_ = runtime_.now();
  return true;
}

void PoolAdmission::fill_announcement(wire::LeaderAnnouncement& announcement) const {
  const std::vector<std::uint64_t>& stream_ids = percentiles_.get_stream_ids();
  announcement.mutable_load_percentiles()->Assign(stream_ids.begin(), stream_ids.end());
  announcement.set_median_pool_share(median_share_);
  announcement.set_mean_pool_share(mean_share_);
}

bool PoolAdmission::has_room_to_resume(CreatorId creator, double frames_per_second) const {
  // The stream's capacity has been freed, and its old ID would make the relays shed other streams for it.
  return get_unreported_frames_per_second() >= frames_per_second ||
         table_.get_total_load(name_).frames_per_second + frames_per_second -
                 table_.get_creator_streams(creator).get_frames_per_second(name_) <=
             capacity_.get_usable_total() / get_mean_quorum_size();
}

bool PoolAdmission::defer_stream(StreamId id, double frames_per_second) {
  return pacer_.defer_stream(runtime_.now(), id, frames_per_second,
                             {.capacity = get_frame_capacity(),
                              .admitted_load = std::min(get_admitted_frames_per_second(), get_frame_limit()),
                              .face_loads_per_second = capacity_.get_face_loads_per_second()});
}

bool PoolAdmission::are_own_canaries_late() {
  // With the policy strangers, whose count always includes the canary, a late one only obscures the scene.
  constexpr double kWitnessDispatchCount = 2;
  return dispatches_per_frame_ == kWitnessDispatchCount && is_capacity_known() &&
         capacity_.get_serial_canary_seconds() > to_seconds(kFrameDeadline) &&
         std::ranges::any_of(allocations_.get_all(), [this](const auto& entry) {
           return entry.second.is_available() && entry.second.node->get_worker_pool() == name_ &&
                  entry.second.node->load.pool().needs_own_canaries();
         });
}

double PoolAdmission::get_admitted_frames_per_second() const {
  return table_.get_total_load(name_).frames_per_second + get_unreported_frames_per_second() +
         reconciler_.get_orphaned_frames_per_second(name_);
}

double PoolAdmission::get_unreported_frames_per_second() const {
  if (rebuilt_at_ && runtime_.now() - *rebuilt_at_ >= kReservationDuration) {
    return 0;
  }
  return std::max(previous_frames_per_second_ - reconciler_.get_adopted_frames_per_second(), 0.0);
}

bool PoolAdmission::is_capacity_known() const {
  return health_.get_contact_duration() >= PoolCapacity::kDiscoveryDuration && capacity_.is_known();
}

std::optional<wire::Error> PoolAdmission::find_refusal(const wire::AdmitRequest& request) {
  const CreatorStreams streams = table_.get_creator_streams(CreatorId{request.creator_id()});
  const double added = request.frames_per_second() - streams.get_frames_per_second(name_);
  const double limit = get_frame_limit();
  if (added > 0 && are_own_canaries_late()) {
    return make_retry_error(
        wire::NO_CAPACITY,
        fmt::format(
            "the workers are too slow: a frame and the canary that must follow it take {:.0f} ms on one "
            "slot, and the deadline is {:.0f} ms; raise worker.slot_count",
            1000 * capacity_.get_serial_canary_seconds(), 1000 * to_seconds(kFrameDeadline)));
  }
  if (added <= 0 || get_admitted_frames_per_second() + added <= capacity_.get_confidence() * limit) {
    if (streams.current == nullptr && pacer_.is_full(runtime_.now())) {
      return make_retry_error(wire::UNAVAILABLE,
                              "the workers are still loading the faces of earlier streams");
    }
    return std::nullopt;
  }
  if (!is_capacity_known() || get_admitted_frames_per_second() + added <= limit) {
    return make_retry_error(wire::UNAVAILABLE, "the leader is still measuring the worker pool's capacity");
  }
  // The predecessor's streams that no inventory has listed may have ended.
  if (get_admitted_frames_per_second() - get_unreported_frames_per_second() + added <= limit) {
    return make_retry_error(wire::UNAVAILABLE,
                            "the leader still reserves capacity for its predecessor's streams");
  }
  return make_retry_error(
      wire::NO_CAPACITY,
      fmt::format(
          "the worker pool{} is full: {:.0f} frames/s are admitted, the stream needs {:g} more, and the "
          "healthy workers allow {:.0f}{}",
          name_.empty() ? "" : " " + name_, get_admitted_frames_per_second(), added, limit,
          capacity_.get_unpaired_fraction() > 1 - PoolCapacity::kMaxUtilization
              ? ", because too few of them are in a second failure domain"
              : ""));
}

}  // namespace privacy_relay::controller
