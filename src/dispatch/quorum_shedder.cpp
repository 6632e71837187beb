#include "dispatch/quorum_shedder.h"

#include <algorithm>

namespace privacy_relay::dispatch {
namespace {

// A longer wait leaves no time for the second round of attempts that a dissent needs.
constexpr Duration kTargetWait = kFrameDeadline / 8;
// The change of the shed fraction per second, for each kTargetWait of excess. A pool that is 50% overloaded
// is relieved before its backlog reaches the deadline.
constexpr double kIncreaseRate = 4;
constexpr double kDecreaseRate = 0.2;
// The largest quorum is twice the admitted one, so it explains no more than this.
constexpr double kMaxShedFraction = 0.6;

}  // namespace

void QuorumShedder::update_selection(TimePoint now, Duration elapsed, Duration pool_wait) {
  if (now >= raised_end_time_) {
    *this = {};
    return;
  }
  const double excess = to_seconds(pool_wait) / to_seconds(kTargetWait) - 1;
  shed_fraction_ += excess * (excess > 0 ? kIncreaseRate : kDecreaseRate) * to_seconds(elapsed);
  shed_fraction_ = std::clamp(shed_fraction_, 0.0, kMaxShedFraction);
  const auto shed_count = static_cast<std::ptrdiff_t>(shed_fraction_ * static_cast<double>(streams_.size()));
  first_shed_stream_ = shed_count == 0 ? kNoStream : *std::prev(streams_.end(), shed_count);
}

void QuorumShedder::fill_report(wire::PoolReport& report) const {
  report.set_raised_quorum_size(quorum_size_);
  report.set_shed_from_stream_id(first_shed_stream_ == kNoStream ? 0 : to_integer(first_shed_stream_));
}

}  // namespace privacy_relay::dispatch
