#include "controller/admission/pool_admission.h"

#include <spdlog/spdlog.h>

#include "controller/admission/placement_errors.h"

namespace privacy_relay::controller {
namespace {

// Noisy hosts lower the measured limit by several percent, for about a second for each percent.
constexpr double kLimitDecayPerTick = 1e-4;
// A granted stream has reached the rate at which it will publish after about this time.
constexpr Duration kSettlingDuration = 5s;
// After a rebuild, for publishers whose relays were both lost with the previous leader.
constexpr Duration kReservationDuration = 5s;

}  // namespace

PoolAdmission::PoolAdmission(const Context& context, double previous_frames_per_second,
                             double dispatches_per_frame)
    : runtime_(context.runtime),
      health_(context.health),
      capacity_(context.capacity),
      table_(context.table),
      allocations_(context.allocations),
      reconciler_(context.reconciler),
      previous_frames_per_second_(previous_frames_per_second),
      dispatches_per_frame_(dispatches_per_frame) {}

PoolAdmission::~PoolAdmission() {
  capacity_.set_kept_load(std::nullopt);
}

void PoolAdmission::add_relay(const RelayMember& node) {
  // While a change of verifier rolls out, relays may need more dispatches than this controller's file says.
  dispatches_per_frame_ = std::max<double>(dispatches_per_frame_, node.hello.dispatches_per_frame());
}

bool PoolAdmission::update_limits() {
  const double installed_rate = get_installed_frames_per_second();
  settled_frames_per_second_ =
      std::min(installed_rate, std::lerp(settled_frames_per_second_, installed_rate,
                                         to_seconds(kTickPeriod) / to_seconds(kSettlingDuration)));
  if (!is_capacity_known()) {
    shedder_.invalidate_decision();
    return false;
  }
  const double limit = get_frame_limit();
  recent_frame_limit_ = std::clamp(recent_frame_limit_ * (1 - kLimitDecayPerTick), limit,
                                   (1 + PoolCapacity::kToleratedError) * limit);
  const std::optional<StreamId> previous_threshold = table_.get_first_shed_id();
  const bool is_first_decision = !shedder_.has_decided();
  shedder_.update_threshold(runtime_.now(), table_, get_frame_shedding_capacity(), capacity_.has_queue(),
                            capacity_.get_predicted_quorum_size() > 0);
  capacity_.set_kept_load(table_.get_first_shed_id()
                              ? std::optional(table_.get_kept_frames_per_second() * dispatches_per_frame_)
                              : std::nullopt);
  const bool has_changed = table_.get_first_shed_id() != previous_threshold;
  if (has_changed) {
    spdlog::warn("shedding {} of {} streams at a capacity of {:.0f} frames/s",
                 table_.get_shed_load().stream_count, table_.get_streams().size(), get_frame_capacity());
  }
  return is_first_decision || has_changed;
}

void PoolAdmission::fill_announcement(wire::LeaderAnnouncement& announcement) const {
  announcement.set_shed_from_stream_id(to_integer(table_.get_first_shed_id().value_or(StreamId{0})));
  // After a pause of this process, the announcement may precede the tick that invalidates the decision.
  announcement.set_keeps_shedding(!shedder_.has_decided() || !is_capacity_known());
}

bool PoolAdmission::has_room_to_resume(CreatorId creator, double frames_per_second) const {
  // The stream's capacity has been freed, and its old ID would make the leader shed other streams for it.
  return get_unreported_frames_per_second() >= frames_per_second ||
         table_.get_total_load().frames_per_second + frames_per_second -
                 table_.get_creator_streams(creator).get_frames_per_second() <=
             kSheddingUtilization * get_frame_shedding_capacity();
}

bool PoolAdmission::defer_stream(StreamId id, double frames_per_second) {
  return pacer_.defer_stream(runtime_.now(), id, frames_per_second,
                             {.capacity = get_frame_capacity(),
                              .admitted_load = get_admitted_frames_per_second(),
                              .face_loads_per_second = capacity_.get_face_loads_per_second()});
}

bool PoolAdmission::are_own_canaries_late() {
  // With the policy strangers, whose count always includes the canary, a late one only obscures the scene.
  constexpr double kWitnessDispatchCount = 2;
  return dispatches_per_frame_ == kWitnessDispatchCount && is_capacity_known() &&
         capacity_.get_serial_canary_seconds() > to_seconds(kFrameDeadline) &&
         std::ranges::any_of(allocations_.get_all(), [](const auto& entry) {
           return entry.second.is_available() && entry.second.node->load.pool().needs_own_canaries();
         });
}

double PoolAdmission::get_admitted_frames_per_second() const {
  return table_.get_total_load().frames_per_second + get_unreported_frames_per_second() +
         reconciler_.get_orphaned_frames_per_second();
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

// Busy slots overstate the capacity at half load, where a surge would get all its grants.
double PoolAdmission::get_supported_frame_limit(double added_rate) const {
  constexpr double kMaxExtrapolation = 1.1;
  const double measured_rate =
      std::max(capacity_.get_throughput() / get_mean_quorum_size(), settled_frames_per_second_);
  const double limit = capacity_.get_confidence() * get_frame_limit();
  return std::clamp(kMaxExtrapolation * measured_rate + added_rate, capacity_.get_proven_fraction() * limit,
                    limit);
}

std::optional<wire::Error> PoolAdmission::find_refusal(const wire::AdmitRequest& request) {
  const CreatorStreams streams = table_.get_creator_streams(CreatorId{request.creator_id()});
  const double added = request.frames_per_second() - streams.get_frames_per_second();
  const double limit = get_frame_limit();
  if (added > 0 && are_own_canaries_late()) {
    return make_retry_error(
        wire::NO_CAPACITY,
        fmt::format(
            "the workers are too slow: a frame and the canary that must follow it take {:.0f} ms on one "
            "slot, and the deadline is {:.0f} ms; raise worker.slot_count",
            1000 * capacity_.get_serial_canary_seconds(), 1000 * to_seconds(kFrameDeadline)));
  }
  if (added <= 0 || get_admitted_frames_per_second() + added <= get_supported_frame_limit(added)) {
    if (streams.current == nullptr && pacer_.is_full(runtime_.now())) {
      return make_retry_error(wire::UNAVAILABLE,
                              "the workers are still loading the faces of earlier streams");
    }
    return std::nullopt;
  }
  if (!is_capacity_known() ||
      get_admitted_frames_per_second() + added <= std::max(limit, recent_frame_limit_)) {
    return make_retry_error(wire::UNAVAILABLE, "the leader is still measuring the worker pool's capacity");
  }
  // The predecessor's streams that no inventory has listed may have ended.
  if (get_admitted_frames_per_second() - get_unreported_frames_per_second() + added <=
      std::max(limit, recent_frame_limit_)) {
    return make_retry_error(wire::UNAVAILABLE,
                            "the leader still reserves capacity for its predecessor's streams");
  }
  return make_retry_error(
      wire::NO_CAPACITY,
      fmt::format(
          "the worker pool is full: {:.0f} frames/s are admitted, the stream needs {:g} more, and the "
          "healthy workers allow {:.0f}{}",
          get_admitted_frames_per_second(), added, limit,
          capacity_.get_unpaired_fraction() > PoolCapacity::kToleratedError
              ? ", because too few of them are in a second failure domain"
              : ""));
}

}  // namespace privacy_relay::controller
