#pragma once

#include <set>

#include "controller/membership/membership.h"

namespace privacy_relay::controller {

// The dispatches per second that the usable workers can serve, and the part of them that may be admitted. A
// change of the workers counts at once, and one of their speed over seconds. See
// journal/capacity-of-each-worker.md.
class PoolCapacity {
 public:
  // The utilization up to which fast, close workers with many slots meet the deadline.
  static constexpr double kMaxUtilization = 0.966;
  // Workers connect and pass probation within this time. Before it, low capacity may be an incomplete view.
  static constexpr Duration kDiscoveryDuration = 2s;

  // `reserve` is the share of the workers whose loss the admitted streams must survive.
  explicit PoolCapacity(double reserve, std::string pool_name = {})
      : reserve_(reserve), pool_name_(std::move(pool_name)) {}

  // Reads the newest PoolReport of each relay of the pool.
  void update(TimePoint now, const Membership& membership);

  // Without the share that canaries take.
  [[nodiscard]] double get_total() const;
  // The part of get_total() that frames can use without queueing past their deadline.
  [[nodiscard]] double get_usable_total() const;
  [[nodiscard]] double get_admission_limit() const { return get_usable_total() * (1 - reserve_); }
  [[nodiscard]] double get_slot_capacity() const { return is_measured() ? 1 / means_.slot_seconds : 0; }
  // The dispatches that a frame needs on average, which a verifier may raise. 0 while there are no frames.
  [[nodiscard]] double get_quorum_size() const { return quorum_size_; }
  // The raised quorum that lasting faults will require, or 0. Relays share the workers, so what half of them
  // predict applies to all.
  [[nodiscard]] double get_predicted_quorum_size() const { return predicted_quorum_size_; }
  // See wire::PoolReport.
  [[nodiscard]] double get_unpaired_fraction() const { return unpaired_fraction_; }
  // False while there are workers and no result, or the relays are still discovering the workers.
  [[nodiscard]] bool is_known() const { return !is_discovering_ && (is_measured() || slot_count_ == 0); }
  // The time of a frame and of the canary that follows it on a worker, if they share one slot. Otherwise 0.
  [[nodiscard]] double get_serial_canary_seconds() const {
    return slot_count_ <= worker_count_ ? 2 * means_.slot_seconds + means_.network_seconds : 0;
  }
  // Below 1 while the slot time rests on so few results that it may be far too low.
  [[nodiscard]] double get_confidence() const;
  // If every slot did nothing else. Infinite if loads take no time.
  [[nodiscard]] double get_face_loads_per_second() const;

 private:
  // Of one result.
  struct Means {
    double slot_seconds = 0;
    double network_seconds = 0;  // The rest of the round trip, without the wait for a slot.
    double variance = 0;         // Of the round trip.
  };

  [[nodiscard]] bool has_report(const RelayMember& relay) const;
  void update_size(TimePoint now, const Membership& membership);
  void update_means(double elapsed_seconds, const Membership& membership);
  [[nodiscard]] bool is_measured() const { return sample_count_ > 0; }

  double reserve_;
  std::string pool_name_;
  TimePoint update_time_;
  // These five are medians over the ready relays, and keep their values while there is none.
  double worker_count_ = 0;
  double slot_count_ = 0;
  double face_load_seconds_ = 0;
  double unpaired_fraction_ = 0;
  double predicted_quorum_size_ = 0;
  bool is_discovering_ = false;  // They are from relays that have just connected.
  double quorum_size_ = 0;
  double canaries_per_second_ = 0;
  double sample_count_ = 0;  // The results behind means_. Each loses weight with age.
  Means means_;
};

// The PoolCapacity of each worker pool. Without [[worker_pools]] there is one, whose name is empty.
class PoolCapacities {
 public:
  explicit PoolCapacities(double reserve) : reserve_(reserve) {}

  void update(TimePoint now, const Membership& membership);
  // Creates the entry on first use. References stay valid.
  [[nodiscard]] PoolCapacity& get_capacity(const std::string& pool_name) {
    return capacities_.try_emplace(pool_name, reserve_, pool_name).first->second;
  }
  // Returns the sum of a getter over the pools that had a relay at the last update().
  [[nodiscard]] double compute_sum(double (PoolCapacity::*get_value)() const) const;

 private:
  double reserve_;
  std::map<std::string, PoolCapacity> capacities_;
  std::set<std::string> connected_pool_names_;
};

}  // namespace privacy_relay::controller
