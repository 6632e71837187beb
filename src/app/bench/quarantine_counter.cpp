#include "app/bench/quarantine_counter.h"

namespace privacy_relay::bench {

void QuarantineCounter::record_sample(const std::string& observer, const std::string& worker_name,
                                      double value, bool is_measured) {
  if (value == 0 || excluded_names_.contains(worker_name)) {
    return;
  }
  Counts& counts = counts_[{observer, worker_name}];
  // Responses can arrive out of order, so a lower value is ignored.
  if (value > counts.last_value && is_measured) {
    counts.false_count += value - counts.last_value;
    report_.record_maximum(kFalseQuarantinesPrefix + worker_name, counts.false_count);
  }
  counts.last_value = std::max(counts.last_value, value);
}

}  // namespace privacy_relay::bench
