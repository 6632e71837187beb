#pragma once

#include <optional>

#include "controller/membership/membership.h"

namespace privacy_relay::controller {

// The dispatches per second that the usable workers can serve, from the sums of their rates that the relays
// report. See journal/capacity-of-each-worker.md.
class PoolCapacity {
 public:
  // The distance from the admission limit to overload covers this relative error of the capacity.
  static constexpr double kToleratedError = 0.08;
  // Workers connect and pass probation within this time. Before it, low capacity may be an incomplete view.
  static constexpr Duration kDiscoveryDuration = 2s;

  // Reads the newest PoolReport of each relay.
  void update(TimePoint now, const Membership& membership);
  // The declared dispatches per second of the streams that are not shed. Empty if none is shed.
  void set_kept_load(std::optional<double> load) { kept_load_ = load; }

  // Without the share that canaries take.
  [[nodiscard]] double get_total() const;
  // Like get_total(), but its slot time is at least the one that the workers report. Busy slots alone
  // overstate the capacity while frames arrive in batches, whose last results see few of them.
  [[nodiscard]] double get_confirmed_total() const;
  // Like get_total(), but its slot time rises at first only by as much as the round trip does.
  [[nodiscard]] double get_sustained_total() const;
  [[nodiscard]] double get_slot_capacity() const { return is_measured() ? 1 / get_slot_seconds() : 0; }
  // The results that a frame needs on average, which a verifier may raise. 0 while there are no frames.
  [[nodiscard]] double get_quorum_size() const {
    return rates_.frames > 0 ? rates_.frame_results / rates_.frames : 0;
  }
  // The raised quorum that lasting faults will require, or 0. Relays share the workers, so what half of them
  // predict applies to all.
  [[nodiscard]] double get_predicted_quorum_size() const { return predicted_quorum_size_; }
  // True if frames wait for slots, or for their workers' event loops. Shedding would cure that.
  [[nodiscard]] bool has_queue() const { return has_queue_; }
  // The share of the pool's recent slots that is usable.
  [[nodiscard]] double get_remaining_fraction() const {
    return slot_count_ > 0 ? slot_count_ / peak_slot_count_ : 1;
  }
  // See wire::PoolReport.
  [[nodiscard]] double get_unpaired_fraction() const { return unpaired_fraction_; }
  // False while there are workers and no result, or the relays are still discovering the workers.
  [[nodiscard]] bool is_known() const { return !is_discovering_ && (is_measured() || slot_count_ == 0); }
  // The share of get_confirmed_total() that the round trip alone shows. The rest is extrapolated from busy
  // slots.
  [[nodiscard]] double get_proven_fraction() const {
    return is_measured() ? std::min(get_confirmed_slot_seconds() / service_seconds_, 1.0) : 1;
  }
  // The time of a frame and of the canary that follows it on a worker, if they share one slot. Otherwise 0.
  [[nodiscard]] double get_serial_canary_seconds() const {
    return slot_count_ <= worker_count_ ? service_seconds_ + occupied_seconds_ : 0;
  }
  // Results per second, without canaries.
  [[nodiscard]] double get_throughput() const { return rates_.results - rates_.canaries; }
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
    double occupied_seconds = 0;
    double queue_wait_seconds = 0;
  };

  [[nodiscard]] static Rates sum_rates(TimePoint now, const Membership& membership);
  void update_size(TimePoint now, const Membership& membership);
  void update_backlog_limit(TimePoint now, double elapsed_seconds);
  [[nodiscard]] bool is_measured() const { return sample_count_ > 0; }
  [[nodiscard]] double get_slot_seconds() const;
  [[nodiscard]] double get_confirmed_slot_seconds() const {
    return std::max(get_slot_seconds(), occupied_seconds_);
  }
  [[nodiscard]] double compute_total(double slot_seconds) const;
  [[nodiscard]] double get_service_deviation() const;

  Rates rates_;
  TimePoint next_read_time_ = TimePoint::min();
  TimePoint update_time_;
  // These five are medians over the ready relays, and keep their values while there is none.
  double worker_count_ = 0;
  double slot_count_ = 0;
  double face_load_seconds_ = 0;
  double unpaired_fraction_ = 0;
  double predicted_quorum_size_ = 0;
  bool is_discovering_ = false;   // They are from relays that have just connected.
  double peak_worker_count_ = 0;  // Falls slowly, because reports include the results of lost workers.
  double peak_slot_count_ = 0;    // Falls slowly, until a loss is the pool's new size. A drain is no loss.
  bool has_queue_ = false;

  // Moving averages over sample_count_ results.
  double sample_count_ = 0;
  double service_seconds_ = 0;
  double squared_service_seconds_ = 0;
  double share_per_worker_ = 0;
  double occupied_seconds_ = 0;
  double canaries_per_second_ = 0;
  // Moving averages over the longest averaging duration.
  double earlier_slot_seconds_ = 0;
  double earlier_service_seconds_ = 0;

  std::optional<TimePoint> backlog_start_time_;
  TimePoint backlog_expiry_time_;
  double backlog_slot_seconds_ = 0;
  std::optional<double> kept_load_;
};

}  // namespace privacy_relay::controller
