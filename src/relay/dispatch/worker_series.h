#pragma once

#include <functional>
#include <map>
#include <string>

#include "foundation/base/metrics.h"
#include "foundation/base/types.h"
#include "protocol/health.pb.h"

namespace privacy_relay::dispatch {

// A relay's metric series for each worker name.
class WorkerSeries {
 public:
  struct Entry {
    prometheus::Counter* frame_counter = nullptr;
    prometheus::Counter* quarantine_counter = nullptr;
    std::uint64_t incarnation = 0;
    TimePoint last_use_time;
  };

  explicit WorkerSeries(Metrics metrics) : metrics_(std::move(metrics)) {}

  // A restarted worker continues its series.
  const Entry& add_worker(TimePoint now, const wire::WorkerHello& hello) {
    const prometheus::Labels labels{{"worker", hello.name()}};
    return entries_[hello.name()] = {
               &metrics_.add_counter(kFramesName, "Real frames sent to each worker.", labels),
               &metrics_.add_counter(kQuarantinesName, "Quarantines of each worker at this relay.", labels),
               hello.incarnation(), now};
  }

  // `is_in_use` receives a worker's name and latest incarnation. It must return true while anything refers to
  // the counters of that name.
  void remove_unused_series(TimePoint now,
                            const std::function<bool(const std::string&, std::uint64_t)>& is_in_use) {
    if (now < next_sweep_time_) {
      return;
    }
    next_sweep_time_ = now + kSweepPeriod;
    for (auto position = entries_.begin(); position != entries_.end();) {
      auto& [name, entry] = *position;
      entry.last_use_time = is_in_use(name, entry.incarnation) ? now : entry.last_use_time;
      if (now - entry.last_use_time < kRetention) {
        ++position;
        continue;
      }
      metrics_.remove_counter(kFramesName, *entry.frame_counter);
      metrics_.remove_counter(kQuarantinesName, *entry.quarantine_counter);
      position = entries_.erase(position);
    }
  }

 private:
  static constexpr const char* kFramesName = "worker_frames_total";
  static constexpr const char* kQuarantinesName = "worker_quarantines_total";
  static constexpr Duration kSweepPeriod = 5s;
  // A scraper must still read the last increments.
  static constexpr Duration kRetention = 45s;

  Metrics metrics_;
  std::map<std::string, Entry> entries_;
  TimePoint next_sweep_time_ = TimePoint::min();
};

}  // namespace privacy_relay::dispatch
