#pragma once

#include <algorithm>
#include <cstdint>
#include <map>

namespace privacy_relay::dispatch {

// Results that confirm each other come from two failure domains and one transform version. So the largest
// domain of a version can contribute no more than all its others together.
class DomainBalance {
 public:
  struct Group {
    std::uint64_t transform_version = 0;
    std::uint64_t domain_hash = 0;
  };

  void add_rate(Group group, double rate) {
    rates_[group.transform_version][group.domain_hash] += rate;
    total_rate_ += rate;
  }

  // Returns the share of the pool's rate that has no partner. The added rates are `known_fraction` of it, and
  // the rest is in other domains.
  [[nodiscard]] double compute_unpaired_fraction(double known_fraction) const {
    double unpaired_rate = 0;
    for (const auto& [version, domain_rates] : rates_) {
      double version_rate = 0;
      double largest_rate = 0;
      for (const auto& [domain, rate] : domain_rates) {
        version_rate += rate;
        largest_rate = std::max(largest_rate, rate);
      }
      unpaired_rate += std::max(2 * known_fraction * largest_rate - version_rate, 0.0);
    }
    // One domain must give exactly 1, in spite of rounding errors.
    constexpr double kMaxFraction = 1 - 1e-9;
    return total_rate_ == 0                             ? 0
           : unpaired_rate > kMaxFraction * total_rate_ ? 1
                                                        : unpaired_rate / total_rate_;
  }

 private:
  std::map<std::uint64_t, std::map<std::uint64_t, double>> rates_;  // By transform version and domain hash.
  double total_rate_ = 0;
};

}  // namespace privacy_relay::dispatch
