#pragma once

#include <optional>

#include "controller/health/membership.h"

namespace privacy_relay::controller {

// The dispatches per second that the usable workers can serve: their slots over the slot time that the
// relays' results show. It relies on no worker's own account of its speed. See journal/admission.md.
class PoolCapacity {
 public:
  // The distance from the admission limit to overload covers this relative error of the capacity.
  static constexpr double kToleratedError = 0.08;

  // Reads the newest PoolReport of each relay.
  void update(TimePoint now, const Membership& membership);

  // Without the share that canaries take.
  [[nodiscard]] double get_total() const;
  // Like get_total(), but its slot time rises at first only by as much as the round trip does.
  [[nodiscard]] double get_sustained_total() const;
  [[nodiscard]] double get_slot_capacity() const { return is_measured() ? 1 / get_slot_seconds() : 0; }
  // The results that a frame needs on average, which a verifier may raise. 0 while there are no frames.
  [[nodiscard]] double get_quorum_size() const {
    return rates_.frames > 0 ? rates_.frame_results / rates_.frames : 0;
  }
  // True if frames wait for slots, or for their workers' event loops. Shedding would cure that.
  [[nodiscard]] bool has_queue() const { return has_queue_; }
  // The share of the pool's recent slots that is usable.
  [[nodiscard]] double get_remaining_fraction() const {
    return slot_count_ > 0 ? slot_count_ / peak_slot_count_ : 1;
  }
  // False while there are workers and no result.
  [[nodiscard]] bool is_known() const { return is_measured() || slot_count_ == 0; }
  // Below 1 while the slot time rests on so few results that it may be far too low.
  [[nodiscard]] double get_confidence() const;
  // The share of the capacity that frames can use without queueing past their deadline, relative to a pool of
  // fast, close workers with many slots.
  [[nodiscard]] double get_usable_fraction(bool includes_network_delay) const;
  // If every slot did nothing else. Infinite if loads take no time.
  [[nodiscard]] double get_face_loads_per_second() const;

 private:
  // Sums over the relays, per second.
  struct Rates {
    double results = 0;
    double frame_results = 0;  // The results of the relays that had frames.
    double frames = 0;
    double canaries = 0;
    double backlogged_results = 0;
    double service_seconds = 0;
    double squared_service_seconds = 0;
    double worker_share = 0;
    double queue_wait_seconds = 0;
  };

  [[nodiscard]] Rates read_reports(TimePoint now, const Membership& membership);
  [[nodiscard]] bool is_measured() const { return sample_count_ > 0; }
  [[nodiscard]] double get_slot_seconds() const;
  [[nodiscard]] double get_service_deviation() const;

  Rates rates_;
  TimePoint next_read_time_ = TimePoint::min();
  TimePoint update_time_;
  // These three are medians over the ready relays, and keep their values while there is none.
  double worker_count_ = 0;
  double slot_count_ = 0;
  double face_load_seconds_ = 0;
  double peak_worker_count_ = 0;  // Falls slowly, because reports include the results of lost workers.
  double peak_slot_count_ = 0;    // Falls slowly, until a loss is the pool's new size. A drain is no loss.
  bool has_queue_ = false;

  // Moving averages over sample_count_ results.
  double sample_count_ = 0;
  double service_seconds_ = 0;
  double squared_service_seconds_ = 0;
  double share_per_worker_ = 0;
  double canaries_per_second_ = 0;
  // Moving averages over the longest averaging duration.
  double earlier_slot_seconds_ = 0;
  double earlier_service_seconds_ = 0;

  std::optional<TimePoint> backlog_start_time_;
  double backlog_slot_seconds_ = 0;
};

}  // namespace privacy_relay::controller
