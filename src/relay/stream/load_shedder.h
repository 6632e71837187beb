#pragma once

#include <cstdint>

#include "foundation/base/types.h"

namespace privacy_relay::relay {

// Counts of the frames that the relay meant to process.
struct FrameCounts {
  std::uint64_t total = 0;
  std::uint64_t late = 0;    // They spent two thirds of a deadline in the relay.
  std::uint64_t missed = 0;  // They are late and black.

  [[nodiscard]] double get_missed_share() const {
    return total > 0 ? static_cast<double>(missed) / static_cast<double>(total) : 0;
  }
};

// Derives the share of the offered load that one resource can serve: a relay's event loop, or the workers.
// Shedding begins after a run of missed deadlines, or at once after a counted loss of capacity. A stall is
// neither. journal/shedding-order.md has the measurements.
class LoadShedder {
 public:
  // The relative error of the demand. It covers the difference between a relay's subset and the pool.
  static constexpr double kDemandError = 0.2;
  // It is longer than the bursts in which a busy hypervisor takes a core away, which shedding would not cure.
  // A stall of any length is one sample.
  static constexpr int kIntervalSampleCount = 10;

  // All fields cover the time since the previous sample.
  struct Sample {
    Duration elapsed{};
    double utilization = 0;
    Duration wait{};        // The mean wait for the resource.
    double kept_share = 1;  // It is below get_share() if the next stream did not fit.
    FrameCounts frames;
    // The share of the capacity that `utilization` covers. Silent workers count as lost only later.
    double usable_fraction = 1;
    double queue_count = 1;       // A frame may wait for the resource this often, one wait after another.
    bool is_coordinated = false;  // All shedders of the resource applied the same kept_share.

    // A wait shows that the resource is full, also if `utilization` misses the bottleneck.
    [[nodiscard]] double get_pressure() const;
  };

  void record_sample(const Sample& sample);
  // `capacity` is in any unit that is proportional to frames per second. Unless it `is_exact`, it is
  // extrapolated from a sample.
  void record_capacity(double capacity, bool is_exact = false);
  // Other shedders of the resource keep `share`, which may have cleared the queue before this one began. It
  // follows if its resource is too busy for the whole load, of which all shedders together keep `mean_share`.
  void record_peer_share(double share, double mean_share);

  // 1 while nothing needs to be shed.
  [[nodiscard]] double get_share() const;
  // It stays true for a second after get_share() has reached 1.
  [[nodiscard]] bool is_shedding() const { return is_shedding_; }
  // True while frames are late and the resource is busy.
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }
  // The recent mean, at the load that is kept.
  [[nodiscard]] double get_utilization() const { return demand_ / capacity_ * get_share(); }

 private:
  struct Backlog {
    int sample_count = 0;
    double missed_sample_count = 0;  // The sum of the samples' shares of missed frames.
    double congested_share_sum = 0;  // The same, since the last sample without a long wait or a missed frame.
  };

  // Returns the share of frames that missed their deadline if the backlog is now a shortage, otherwise 0.
  [[nodiscard]] double measure_shortfall(const Sample& sample);
  [[nodiscard]] double get_pressure() const;
  void start_shedding(double demand);

  double capacity_ = 1;
  double sampled_capacity_ = 1;  // At the last sample.
  double mean_capacity_ = 1;
  double demand_ = 0;  // The capacity that the whole offered load needs, as a moving average.
  Duration wait_{};
  bool is_shedding_ = false;
  int unshed_sample_count_ = 0;  // For how long get_share() has been 1.
  bool has_backlog_ = false;
  bool is_coordinated_ = false;
  double queue_count_ = 1;
  Backlog backlog_;
};

}  // namespace privacy_relay::relay
