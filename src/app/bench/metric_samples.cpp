#include "app/bench/metric_samples.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

namespace privacy_relay::bench {

std::vector<MetricSample> parse_metric_samples(std::string_view text) {
  std::vector<MetricSample> samples;
  for (absl::string_view line : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    if (!absl::ConsumePrefix(&line, "privacy_relay_")) {
      continue;
    }
    const std::size_t name_end = line.find_first_of("{ ");
    const std::size_t value_start = line.rfind(' ');
    MetricSample sample{.name = std::string(line.substr(0, name_end))};
    if (value_start == absl::string_view::npos || sample.name.ends_with("_bucket") ||
        !absl::SimpleAtod(line.substr(value_start), &sample.value)) {
      continue;
    }
    for (const absl::string_view label : absl::StrSplit(line.substr(name_end, value_start - name_end),
                                                        absl::ByAnyChar("{,}"), absl::SkipEmpty())) {
      std::pair<std::string, std::string> pair = absl::StrSplit(label, absl::MaxSplits('=', 1));
      std::erase(pair.second, '"');
      sample.labels.insert(std::move(pair));
    }
    samples.push_back(std::move(sample));
  }
  return samples;
}

}  // namespace privacy_relay::bench
