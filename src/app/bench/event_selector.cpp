#include "app/bench/event_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "app/bench/random.h"

namespace privacy_relay::bench {
namespace {

void shuffle_indexes(std::vector<std::uint32_t>& indexes, Random& random) {
  for (auto count = static_cast<std::uint32_t>(indexes.size()); count > 1; --count) {
    std::swap(indexes[count - 1], indexes[random.generate_below(count)]);
  }
}

}  // namespace

std::vector<double> score_workers_by_relay(const std::vector<double>& stream_counts,
                                           const std::vector<std::map<std::size_t, double>>& frame_counts,
                                           std::size_t worker_count) {
  std::vector<std::size_t> relays(stream_counts.size());
  std::iota(relays.rbegin(), relays.rend(), 0);
  std::ranges::stable_sort(relays, {}, [&](std::size_t index) { return stream_counts[index]; });
  std::vector<double> scores(worker_count);
  double base_score = 0;
  for (const std::size_t relay_index : relays) {
    for (const auto& [worker_index, count] : frame_counts[relay_index]) {
      if (count > 0) {
        scores.at(worker_index) = base_score + count / (count + 1);
      }
    }
    ++base_score;
  }
  return scores;
}

std::vector<std::uint32_t> EventSelector::list_free_nodes(const Event& event) const {
  std::vector<bool> is_targeted(scenario_.get_node_count(event.target));
  for (std::size_t index = 0; index < targets_.size() && !event.targets_all; ++index) {
    const Event& other = scenario_.events[index];
    if (other.target == event.target && !other.targets_all && (!other.end || *other.end > event.start)) {
      for (const std::uint32_t node_index : targets_[index]) {
        is_targeted[node_index] = true;
      }
    }
  }
  std::vector<std::uint32_t> nodes;
  for (std::uint32_t node_index = 0; node_index < is_targeted.size(); ++node_index) {
    if (!is_targeted[node_index]) {
      nodes.push_back(node_index);
    }
  }
  return nodes;
}

const std::vector<std::uint32_t>& EventSelector::select_targets(std::size_t event_index,
                                                                const std::vector<double>& scores) {
  const Event& event = scenario_.events[event_index];
  std::vector<std::uint32_t> nodes = list_free_nodes(event);
  if (nodes.size() < event.count) {
    throw std::runtime_error(
        fmt::format("the event at {} s needs {} {} nodes, but overlapping events leave {}",
                    to_seconds(event.start), event.count, get_name(event.target), nodes.size()));
  }
  Random random{scenario_.seed, kEventPurpose, event_index};
  shuffle_indexes(nodes, random);
  if (event.selection == Selection::kSameDomain) {
    // Prefers a random domain that has enough free nodes; otherwise the targets continue into further
    // domains.
    std::vector<std::uint32_t> free_counts(scenario_.failure_domain_count);
    for (const std::uint32_t node_index : nodes) {
      ++free_counts[scenario_.get_failure_domain(node_index)];
    }
    std::vector<std::uint32_t> domain_ranks(free_counts.size());
    std::iota(domain_ranks.begin(), domain_ranks.end(), 0);
    shuffle_indexes(domain_ranks, random);
    const auto get_priority = [&](std::uint32_t node_index) {
      const std::uint32_t domain = scenario_.get_failure_domain(node_index);
      return std::pair(std::min(free_counts[domain], event.count), domain_ranks[domain]);
    };
    std::stable_sort(nodes.begin(), nodes.end(), [&](std::uint32_t left, std::uint32_t right) {
      return get_priority(left) > get_priority(right);
    });
  } else if (event.selection != Selection::kRandom) {
    std::stable_sort(nodes.begin(), nodes.end(), [&](std::uint32_t left, std::uint32_t right) {
      return scores.at(left) > scores.at(right);
    });
  }
  nodes.resize(event.count);
  targets_[event_index] = std::move(nodes);
  return targets_[event_index];
}

}  // namespace privacy_relay::bench
