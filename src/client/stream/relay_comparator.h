#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "foundation/base/types.h"

namespace privacy_relay {

// Decides when a publisher's standby is clearly late less often than its current relay.
//
// Hedges cannot show that: they are sent only while the current relay is late, so an equally bad standby wins
// most of them. After late frames both relays are therefore pinged at the same times, for as long as the
// current one has been late for longer. A slow worker pool delays neither Pong. See journal/hedging.md.
class RelayComparator {
 public:
  void record_late_frame(TimePoint now) { late_frame_time_ = now; }

  // Returns the probe_number of the Ping that is due on both connections, if any. `round_trip` is the
  // shortest of the standby.
  [[nodiscard]] std::optional<std::uint32_t> start_probe(TimePoint now, Duration round_trip) {
    const Duration elapsed = now - probe_time_;
    // The periods vary, so that probes do not keep missing a periodic stall.
    if (elapsed < kMaxProbePeriod * (probe_count_ * 3 % 7) / 7 ||
        (!is_current_relay_suspect() && late_frame_time_ < probe_time_)) {
      return std::nullopt;
    }
    probe_time_ = now;
    excess_ = std::max(excess_ - elapsed / kToleratedShareDivisor, Duration{});
    ++probe_count_;
    get_probe(probe_count_) = {.number = probe_count_,
                               .late_time = now + round_trip + kMinLag,
                               .weight = std::min(elapsed, kMaxProbePeriod)};
    return probe_count_;
  }

  // A relay that is not healthy counts as late.
  void record_current_pong(std::uint32_t probe_number, TimePoint arrival_time, bool is_healthy = true) {
    // Pongs that arrive together are of one stall, which alone must cause no move.
    if (arrival_time - kMinLag > std::exchange(pong_time_, arrival_time)) {
      max_excess_ = excess_ + kMinExcess * 3 / 4;
    }
    record_pong(probe_number, &Probe::current_time, is_healthy ? arrival_time : TimePoint::max());
  }
  void record_standby_pong(std::uint32_t probe_number, TimePoint arrival_time, bool is_healthy) {
    record_pong(probe_number, &Probe::standby_time, is_healthy ? arrival_time : TimePoint::max());
  }

  [[nodiscard]] bool is_current_relay_suspect() const { return excess_ > Duration{}; }
  // If hedges `can_cover` the late frames, waiting costs none, and a move on a noisy host costs CPU time and
  // face loads. The hedge budget outlasts the longer wait.
  [[nodiscard]] bool is_standby_better(bool can_cover = false) const {
    return excess_ >= required_excess_ + (can_cover ? 2 * kMinExcess : Duration{});
  }
  // Each report doubles the evidence that the next one needs.
  void record_report() {
    excess_ = kMinExcess / 2;
    required_excess_ = std::min(2 * required_excess_, 8 * kMinExcess);
  }
  void record_move() {
    excess_ = {};
    probes_ = {};
    late_frame_time_ = TimePoint::min();
  }

 private:
  static constexpr Duration kMaxProbePeriod = 110ms;
  // A Pong is late if it exceeds that round trip by this much.
  static constexpr Duration kMinLag = 30ms;
  // The hedge budget covers a relay that is late for this share of the time.
  static constexpr int kToleratedShareDivisor = 8;
  static constexpr Duration kMinExcess = 400ms;

  struct Probe {
    std::uint32_t number = 0;
    TimePoint late_time;
    Duration weight{};  // The time that it stands for.
    std::optional<TimePoint> current_time;
    std::optional<TimePoint> standby_time;
  };

  [[nodiscard]] Probe& get_probe(std::uint32_t number) { return probes_[number % probes_.size()]; }

  void record_pong(std::uint32_t number, std::optional<TimePoint> Probe::*time, TimePoint arrival_time) {
    Probe& probe = get_probe(number);
    if (number == 0 || probe.number != number) {
      return;
    }
    probe.*time = arrival_time;
    if (probe.current_time && probe.standby_time) {
      const int sign =
          (*probe.current_time >= probe.late_time ? 1 : 0) - (*probe.standby_time >= probe.late_time ? 2 : 0);
      excess_ = std::clamp(excess_ + sign * probe.weight, Duration{}, std::max(excess_, max_excess_));
      probe = {};
    }
  }

  // An older Pong is the backlog of a stall, which a move would overtake by more than a relay retains.
  std::array<Probe, 8> probes_;
  std::uint32_t probe_count_ = 0;
  TimePoint probe_time_{-std::chrono::hours(24)};
  TimePoint late_frame_time_ = TimePoint::min();
  Duration excess_{};  // The current relay's late time, less twice the standby's and the tolerated share.
  Duration max_excess_{};
  TimePoint pong_time_ = TimePoint::min();  // Of the current relay.
  Duration required_excess_ = kMinExcess;
};

}  // namespace privacy_relay
