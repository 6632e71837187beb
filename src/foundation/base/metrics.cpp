#include "foundation/base/metrics.h"

#include <prometheus/text_serializer.h>

namespace privacy_relay {
namespace {

template <typename Builder>
auto& register_family(Builder builder, prometheus::Registry& registry, const std::string& name,
                      const std::string& help) {
  return builder.Name("privacy_relay_" + name).Help(help).Register(registry);
}

}  // namespace

Metrics::Metrics() : registry_(std::make_shared<prometheus::Registry>()) {}

Metrics Metrics::with_label(const std::string& name, const std::string& value) const {
  Metrics result = *this;
  result.labels_[name] = value;
  return result;
}

prometheus::Counter& Metrics::add_counter(const std::string& name, const std::string& help,
                                          prometheus::Labels labels) const {
  labels.insert(labels_.begin(), labels_.end());
  return register_family(prometheus::BuildCounter(), *registry_, name, help).Add(labels);
}

prometheus::Gauge& Metrics::add_gauge(const std::string& name, const std::string& help,
                                      prometheus::Labels labels) const {
  labels.insert(labels_.begin(), labels_.end());
  return register_family(prometheus::BuildGauge(), *registry_, name, help).Add(labels);
}

prometheus::Histogram& Metrics::add_histogram(const std::string& name, const std::string& help,
                                              const std::vector<double>& bucket_bounds,
                                              prometheus::Labels labels) const {
  labels.insert(labels_.begin(), labels_.end());
  return register_family(prometheus::BuildHistogram(), *registry_, name, help).Add(labels, bucket_bounds);
}

void Metrics::remove_counter(const std::string& name, prometheus::Counter& counter) const {
  register_family(prometheus::BuildCounter(), *registry_, name, "").Remove(&counter);
}

std::string Metrics::serialize() const {
  return prometheus::TextSerializer().Serialize(registry_->Collect());
}

}  // namespace privacy_relay
