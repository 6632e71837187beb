#pragma once

#include <map>
#include <set>
#include <string>

#include "app/bench/partial_report.h"

namespace privacy_relay::bench {

// Counts the quarantines of workers that no event has touched, from samples of each node's counters.
class QuarantineCounter {
 public:
  explicit QuarantineCounter(PartialReport& report) : report_(report) {}

  // Quarantines of this worker in later samples are not false.
  void exclude_worker(const std::string& worker_name) { excluded_names_.insert(worker_name); }
  // `value` is the number of times that the process `observer` has quarantined the worker. The increase since
  // its previous sample is reported if `is_measured`.
  void record_sample(const std::string& observer, const std::string& worker_name, double value,
                     bool is_measured);

 private:
  struct Counts {
    double last_value = 0;
    double false_count = 0;
  };

  PartialReport& report_;
  std::set<std::string> excluded_names_;
  std::map<std::pair<std::string, std::string>, Counts> counts_;  // By observer and worker.
};

}  // namespace privacy_relay::bench
