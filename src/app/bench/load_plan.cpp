#include "app/bench/load_plan.h"

#include <algorithm>
#include <cmath>

#include "app/bench/random.h"

namespace privacy_relay::bench {
namespace {

// Rank r, counted from 0, has a probability proportional to (r + 1)^-exponent.
class ZipfDistribution {
 public:
  ZipfDistribution(std::uint32_t rank_count, double exponent) {
    double total_weight = 0;
    for (std::uint32_t rank = 0; rank < rank_count; ++rank) {
      total_weight += std::pow(rank + 1.0, -exponent);
      cumulative_weights_.push_back(total_weight);
    }
  }

  [[nodiscard]] std::uint32_t generate_rank(Random& random) const {
    const double weight = random.generate_fraction() * cumulative_weights_.back();
    return static_cast<std::uint32_t>(
        std::lower_bound(cumulative_weights_.begin(), cumulative_weights_.end(), weight) -
        cumulative_weights_.begin());
  }

 private:
  std::vector<double> cumulative_weights_;
};

PlannedSession plan_session(const StreamGroup& group, std::uint32_t creator_index, Duration start,
                            Random& random) {
  PlannedSession session{creator_index, start, group.stop};
  if (group.mean_session > 0s) {
    const Duration length = from_seconds(random.generate_exponential(to_seconds(group.mean_session)));
    session.stop = std::min(start + length, group.stop);
  }
  if (!group.is_stall_synchronized) {
    session.stall_phase = from_seconds(random.generate_fraction() * to_seconds(group.stall_period));
  }
  return session;
}

void plan_streams(const Scenario& scenario, LoadPlan& plan) {
  Random random{scenario.seed, kStreamPlanPurpose};
  for (std::uint32_t group_index = 0; group_index < scenario.stream_groups.size(); ++group_index) {
    const StreamGroup& group = scenario.stream_groups[group_index];
    const std::size_t first_stream_index = plan.streams.size();
    for (std::uint32_t index = 0; index < group.count; ++index) {
      const Duration start = group.start + from_seconds(to_seconds(group.ramp) * index / group.count);
      const std::uint32_t creator_index = plan.get_creator_count();
      plan.streams.push_back({group_index, 0, 0, {plan_session(group, creator_index, start, random)}});
      plan.shard_keys.push_back(creator_index);
    }
    const ZipfDistribution popularity(group.count, group.subscriber_zipf);
    const double slow_viewer_count = std::round(group.subscriber_count * group.slow_subscriber_fraction);
    for (std::uint32_t index = 0; index < group.subscriber_count; ++index) {
      PlannedStream& stream = plan.streams[first_stream_index + popularity.generate_rank(random)];
      ++stream.viewer_count;
      stream.slow_viewer_count += index < slow_viewer_count ? 1 : 0;
    }
  }
  for (std::uint32_t stream_index = 0; stream_index < plan.streams.size(); ++stream_index) {
    PlannedStream& stream = plan.streams[stream_index];
    const StreamGroup& group = scenario.stream_groups[stream.group_index];
    while (stream.sessions.back().stop < group.stop) {
      stream.sessions.push_back(
          plan_session(group, plan.get_creator_count(), stream.sessions.back().stop, random));
      plan.shard_keys.push_back(stream_index);
    }
  }
}

void plan_writes(const Scenario& scenario, LoadPlan& plan) {
  if (scenario.writes_per_second == 0 || plan.shard_keys.empty()) {
    return;
  }
  Random random{scenario.seed, kWritePlanPurpose};
  const ZipfDistribution activity(plan.get_creator_count(), scenario.write_zipf);
  // One write at a random time in each period: the count is exact, and the phase against events varies.
  const auto write_count =
      static_cast<std::uint64_t>(to_seconds(scenario.duration) * scenario.writes_per_second);
  for (std::uint64_t index = 0; index < write_count; ++index) {
    const double seconds =
        (static_cast<double>(index) + random.generate_fraction()) / scenario.writes_per_second;
    plan.writes.push_back({from_seconds(seconds), activity.generate_rank(random),
                           random.generate_fraction() < scenario.delete_fraction});
  }
}

}  // namespace

LoadPlan create_load_plan(const Scenario& scenario) {
  LoadPlan plan;
  plan_streams(scenario, plan);
  while (plan.get_creator_count() < scenario.creator_count) {
    plan.shard_keys.push_back(plan.get_creator_count());
  }
  plan_writes(scenario, plan);
  return plan;
}

Duration FrameSchedule::get_due_time(std::uint64_t sequence) const {
  const Duration capture_time = get_capture_time(sequence);
  if (group_.stall_length == 0s) {
    return capture_time;
  }
  const Duration time_to_stall_end =
      group_.stall_period - (capture_time + group_.stall_period - session_.stall_phase) % group_.stall_period;
  // A stall that outlasts the session ends with it.
  return time_to_stall_end <= group_.stall_length ? std::min(capture_time + time_to_stall_end, session_.stop)
                                                  : capture_time;
}

}  // namespace privacy_relay::bench
