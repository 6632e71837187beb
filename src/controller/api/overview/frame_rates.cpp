#include "controller/api/overview/frame_rates.h"

#include <numeric>

namespace privacy_relay::controller::overview {
namespace {

constexpr std::size_t kSampleCount = 4;

// The counters of a restarted relay begin again at 0.
double get_increase(std::uint64_t previous, std::uint64_t current) {
  return static_cast<double>(current >= previous ? current - previous : current);
}

std::uint64_t get_black_count(const wire::RelayLoad& load, std::size_t reason) {
  return std::cmp_less(reason, load.black_frame_counts_size())
             ? load.black_frame_counts(static_cast<int>(reason))
             : 0;
}

}  // namespace

double FrameRates::get_total() const {
  return std::accumulate(black.begin(), black.end(), verified);
}

void FrameRateMeter::add_sample(const std::vector<RelaySummary>& relays, TimePoint now) {
  FrameRates totals = samples_.empty() ? FrameRates{} : samples_.back().totals;
  std::map<std::string, wire::RelayLoad> loads;
  for (const RelaySummary& relay : relays) {
    // A relay that has connected but not reported yet has no counters to compare with.
    if (relay.load.black_frame_counts().empty()) {
      continue;
    }
    loads[relay.endpoint.address()] = relay.load;
    if (const auto entry = previous_loads_.find(relay.endpoint.address()); entry != previous_loads_.end()) {
      totals.verified +=
          get_increase(entry->second.verified_frame_count(), relay.load.verified_frame_count());
      for (std::size_t reason = 0; reason < totals.black.size(); ++reason) {
        totals.black[reason] +=
            get_increase(get_black_count(entry->second, reason), get_black_count(relay.load, reason));
      }
    }
  }
  previous_loads_ = std::move(loads);
  samples_.push_back({now, totals});
  if (samples_.size() > kSampleCount) {
    samples_.pop_front();
  }
}

FrameRates FrameRateMeter::get_rates() const {
  FrameRates rates;
  if (samples_.size() < 2) {
    return rates;
  }
  const Sample& first = samples_.front();
  const Sample& last = samples_.back();
  const double seconds = to_seconds(last.time - first.time);
  rates.verified = (last.totals.verified - first.totals.verified) / seconds;
  for (std::size_t reason = 0; reason < rates.black.size(); ++reason) {
    rates.black[reason] = (last.totals.black[reason] - first.totals.black[reason]) / seconds;
  }
  return rates;
}

}  // namespace privacy_relay::controller::overview
