#include "worker/service_time.h"

#include <cmath>
#include <numbers>

namespace privacy_relay::worker {

SyntheticServiceTime::SyntheticServiceTime(const WorkerConfig& config, double slowdown, std::uint64_t seed)
    : median_seconds_(to_seconds(config.service_median) * slowdown),
      reference_load_time_(from_seconds(to_seconds(config.reference_load) * slowdown)),
      random_(seed) {
  constexpr double kNormalP99 = 2.3263478740;
  if (config.service_median > 0ns && config.service_p99 > config.service_median) {
    log_deviation_ =
        std::log(to_seconds(config.service_p99) / to_seconds(config.service_median)) / kNormalP99;
  }
}

Duration SyntheticServiceTime::draw_frame_time() {
  if (log_deviation_ == 0) {
    return from_seconds(median_seconds_);
  }
  // Box-Muller. The output of std::normal_distribution differs between standard libraries.
  const double radius = std::sqrt(-2 * std::log(1 - random_.generate_fraction()));
  const double normal = radius * std::cos(2 * std::numbers::pi * random_.generate_fraction());
  return from_seconds(median_seconds_ * std::exp(log_deviation_ * normal));
}

}  // namespace privacy_relay::worker
