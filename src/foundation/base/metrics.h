#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>

#include <memory>
#include <string>
#include <vector>

namespace privacy_relay {

// Creates Prometheus series named "privacy_relay_<name>". Copies share one registry.
// The same name and labels return the same series. Series are thread-safe and stay until they are
// removed, so a label value must come from a bounded set, never from a stream or creator.
class Metrics {
 public:
  Metrics();

  // Returns a view of the same registry that adds a label to every series created through it.
  [[nodiscard]] Metrics with_label(const std::string& name, const std::string& value) const;

  prometheus::Counter& add_counter(const std::string& name, const std::string& help,
                                   prometheus::Labels labels = {}) const;
  prometheus::Gauge& add_gauge(const std::string& name, const std::string& help,
                               prometheus::Labels labels = {}) const;
  prometheus::Histogram& add_histogram(const std::string& name, const std::string& help,
                                       const std::vector<double>& bucket_bounds,
                                       prometheus::Labels labels = {}) const;

  // Invalidates every reference to `counter`, which add_counter() must have returned for `name`.
  void remove_counter(const std::string& name, prometheus::Counter& counter) const;

  // Returns the Prometheus text exposition format.
  [[nodiscard]] std::string serialize() const;

 private:
  std::shared_ptr<prometheus::Registry> registry_;
  prometheus::Labels labels_;
};

}  // namespace privacy_relay
