#pragma once

#include <optional>

#include "base/types.h"
#include "protocol/health.pb.h"

namespace privacy_relay {

// Sums the times of correct results for the controllers, which detect a slow pool from them.
class ResultAccumulator {
 public:
  void record_result(Duration service, Duration wait) {
    ++result_count_;
    service_ += service;
    wait_ += wait;
  }

  // This relay's own delay is then part of the times.
  void record_stall() { has_stalled_ = true; }

  // Does nothing for a report that follows the previous summary too closely to have a reliable rate.
  void fill_report(TimePoint now, wire::HealthReport& report) {
    if (start_time_ && now - *start_time_ < kMinInterval) {
      return;
    }
    wire::ResultSummary& summary = *report.mutable_results();
    if (result_count_ > 0 && start_time_) {
      summary.set_results_per_second(result_count_ / to_seconds(now - *start_time_));
      summary.set_service_seconds(to_seconds(service_) / result_count_);
      summary.set_wait_seconds(to_seconds(wait_) / result_count_);
      summary.set_is_relay_delayed(has_stalled_);
    }
    *this = {};
    start_time_ = now;
  }

 private:
  static constexpr Duration kMinInterval = 50ms;

  std::optional<TimePoint> start_time_;
  std::uint32_t result_count_ = 0;
  Duration service_{};
  Duration wait_{};
  bool has_stalled_ = false;
};

}  // namespace privacy_relay
