#pragma once

#include <cstdint>

#include "foundation/base/types.h"

namespace privacy_relay::relay {

// Counts of the frames that the relay meant to process.
struct FrameCounts {
  std::uint64_t total = 0;
  std::uint64_t late = 0;    // They spent two thirds of a deadline in the relay.
  std::uint64_t missed = 0;  // They are late and black.
};

// Derives the share of the offered load that one resource can serve: a relay's event loop, or the workers.
// Shedding begins after a second of missed deadlines, or at once after a counted loss of capacity. A stall is
// neither. journal/one-overload-mechanism.md has the measurements.
class LoadShedder {
 public:
  // All fields cover the time since the previous sample.
  struct Sample {
    Duration elapsed{};
    double utilization = 0;
    Duration wait{};        // The mean wait for the resource.
    double kept_share = 1;  // It is below get_share() if the next stream did not fit.
    FrameCounts frames;
    // The share of the capacity that `utilization` covers. Silent workers count as lost only later.
    double usable_fraction = 1;

    // A wait shows that the resource is full, also if `utilization` misses the bottleneck.
    [[nodiscard]] double get_pressure() const;
  };

  // The shedders of a resource that `is_shared` converge to one share.
  explicit LoadShedder(bool is_shared) : is_shared_(is_shared) {}

  void record_sample(const Sample& sample);
  // `capacity` is in any unit that is proportional to frames per second. Unless it `is_exact`, it is
  // extrapolated from a sample.
  void record_capacity(double capacity, bool is_exact = false);
  // Another shedder of the resource keeps `share`. That may have cleared the queue before this one began, so
  // it follows if it has counted a loss too.
  void record_peer_share(double share);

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
  };

  // Returns the share of frames that missed their deadline if the backlog is now a shortage, otherwise 0.
  [[nodiscard]] double measure_shortfall(const Sample& sample);

  bool is_shared_;
  double capacity_ = 1;
  double mean_capacity_ = 1;
  double demand_ = 0;  // The capacity that the whole offered load needs, as a moving average.
  Duration wait_{};
  bool is_shedding_ = false;
  int unshed_sample_count_ = 0;    // For how long get_share() has been 1.
  int evidence_sample_count_ = 0;  // Counts down from the last loss that exceeded the reserve.
  bool has_backlog_ = false;
  Backlog backlog_;
};

}  // namespace privacy_relay::relay
