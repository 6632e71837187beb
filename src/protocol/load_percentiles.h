#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

// Percentiles of a load over stream IDs, which follow the order of admission. Element i is the stream that
// carries the middle of the load's percent i, counted from the oldest stream.
class LoadPercentiles {
 public:
  static constexpr std::size_t kCount = 100;

  struct Cutoff {
    StreamId first_shed_id{UINT64_MAX};
    double kept_share = 1;
  };

  LoadPercentiles() = default;
  explicit LoadPercentiles(std::vector<std::uint64_t> stream_ids) : stream_ids_(std::move(stream_ids)) {
    std::ranges::sort(stream_ids_);
  }

  // `streams` maps ascending StreamIds to the argument of `get_rate`, which returns frames per second.
  template <typename Streams, typename GetRate>
  [[nodiscard]] static LoadPercentiles compute(const Streams& streams, GetRate get_rate) {
    double total_rate = 0;
    for (const auto& [id, stream] : streams) {
      total_rate += get_rate(stream);
    }
    LoadPercentiles percentiles;
    std::vector<std::uint64_t>& ids = percentiles.stream_ids_;
    double rate = 0;
    for (const auto& [id, stream] : streams) {
      rate += get_rate(stream);
      while ((static_cast<double>(ids.size()) + 0.5) * total_rate < kCount * rate) {
        ids.push_back(to_integer(id));
      }
    }
    return percentiles;
  }

  // Keeps the oldest streams that fit in `share` of the load, and at least one. Streams beyond `previous`
  // need room for a margin too, so that one that barely fits does not flicker.
  [[nodiscard]] Cutoff find_cutoff(double share, const Cutoff& previous) const {
    const Cutoff cutoff = find_cutoff(share);
    if (share >= 1 || stream_ids_.empty() || cutoff.kept_share <= previous.kept_share) {
      return cutoff;
    }
    // The margin is half the load of the newest stream that fits, plus the resolution of the percentiles.
    const double resolution = 1 / static_cast<double>(stream_ids_.size());
    const double margin =
        (cutoff.kept_share - find_cutoff(cutoff.kept_share - resolution).kept_share) / 2 + resolution;
    return find_cutoff(std::max(share - margin, previous.kept_share));
  }

  [[nodiscard]] Cutoff find_cutoff(double share) const {
    if (share >= 1 || stream_ids_.empty()) {
      return {};
    }
    const auto count = static_cast<double>(stream_ids_.size());
    const std::uint64_t id = std::max(
        stream_ids_[std::min(static_cast<std::size_t>(share * count + 1e-6), stream_ids_.size() - 1)],
        stream_ids_[0] + 1);
    return {StreamId{id},
            static_cast<double>(std::ranges::lower_bound(stream_ids_, id) - stream_ids_.begin()) / count};
  }

  // The mean share of the streams that have a percentile.
  [[nodiscard]] double compute_step() const {
    std::vector<std::uint64_t> ids = stream_ids_;
    return 1 / std::max(static_cast<double>(std::unique(ids.begin(), ids.end()) - ids.begin()), 1.0);
  }

  [[nodiscard]] const std::vector<std::uint64_t>& get_stream_ids() const { return stream_ids_; }
  bool operator==(const LoadPercentiles&) const = default;

 private:
  std::vector<std::uint64_t> stream_ids_;
};

}  // namespace privacy_relay
