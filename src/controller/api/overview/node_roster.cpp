#include "controller/api/overview/node_roster.h"

#include <absl/strings/str_split.h>

#include <algorithm>

namespace privacy_relay::controller::overview {
namespace {

constexpr const char* kRosterKey = "controller/roster";  // A line "<role> <name>" for each node.
// A restart of a node, or of this controller, takes less.
constexpr Duration kMinAbsence = 3s;
constexpr Duration kMaxAbsence = std::chrono::hours(24);
constexpr Duration kMinSaveInterval = 2s;
// Bounds the stored value when nodes get a new name at each start.
constexpr std::size_t kMaxMissingNodeCount = 10'000;

}  // namespace

void NodeRoster::update_nodes(const std::set<NodeName>& connected_nodes, bool is_leader, TimePoint now) {
  for (const NodeName& node : connected_nodes_) {
    if (!connected_nodes.contains(node) && !departure_times_.contains(node)) {
      last_seen_times_[node] = update_time_;
    }
  }
  for (const NodeName& node : connected_nodes) {
    has_unsaved_changes_ |= !connected_nodes_.contains(node) && last_seen_times_.erase(node) == 0;
    departure_times_.erase(node);
  }
  connected_nodes_ = connected_nodes;
  advance_time(is_leader, now);
}

void NodeRoster::advance_time(bool is_leader, TimePoint now) {
  update_time_ = now;
  has_unsaved_changes_ |= std::erase_if(last_seen_times_, [now](const auto& entry) {
                            return now - entry.second > kMaxAbsence;
                          }) > 0;
  std::erase_if(departure_times_, [now](const auto& entry) { return now - entry.second > kMaxAbsence; });
  while (last_seen_times_.size() > kMaxMissingNodeCount) {
    last_seen_times_.erase(
        std::ranges::min_element(last_seen_times_, {}, [](const auto& entry) { return entry.second; }));
  }
  is_loaded_ = is_loaded_ && is_leader;
  if (!is_leader) {
    refuse_removals();
  }
  if (!is_leader || is_request_pending_) {
    return;
  }
  if (!is_loaded_) {
    load_names();
  } else if (!waiting_removals_.empty() || (has_unsaved_changes_ && now >= next_save_time_)) {
    save_names();
  }
}

void NodeRoster::record_departure(const NodeName& node, TimePoint now) {
  departure_times_[node] = now;
  last_seen_times_.erase(node);
  has_unsaved_changes_ = true;
}

void NodeRoster::forget_node(const NodeName& node, std::function<void(bool is_stored)> on_done) {
  waiting_removals_.emplace(node, std::move(on_done));
}

void NodeRoster::refuse_removals() {
  for (const auto& [node, on_done] : std::exchange(waiting_removals_, {})) {
    on_done(false);
  }
}

std::vector<MissingNode> NodeRoster::list_missing_nodes() const {
  std::vector<MissingNode> missing_nodes;
  for (const auto& [node, time] : last_seen_times_) {
    if (update_time_ - time >= kMinAbsence) {
      missing_nodes.push_back({node, update_time_ - time});
    }
  }
  return missing_nodes;
}

void NodeRoster::load_names() {
  is_request_pending_ = true;
  store_.execute({.reads = {{.begin_key = kRosterKey}}}, [this](const store::StoreResult& result) {
    is_request_pending_ = false;
    if (!result.error.empty()) {
      refuse_removals();
      return;
    }
    is_loaded_ = has_unsaved_changes_ = true;
    for (const store::StoreEntry& entry : result.ranges[0]) {
      std::set<NodeName> stored_nodes;
      for (const absl::string_view line : absl::StrSplit(entry.value, '\n', absl::SkipEmpty())) {
        const std::pair<std::string, std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 1));
        const NodeName& node = *stored_nodes.insert({fields.first, fields.second}).first;
        if (!connected_nodes_.contains(node) && !departure_times_.contains(node)) {
          last_seen_times_.try_emplace(node, update_time_);
        }
      }
      // The previous leader was told to forget these.
      for (const MissingNode& missing : list_missing_nodes()) {
        if (!stored_nodes.contains(missing.node)) {
          last_seen_times_.erase(missing.node);
        }
      }
    }
  });
}

void NodeRoster::save_names() {
  std::string value;
  const auto append_name = [&](const NodeName& node) { value += node.role + ' ' + node.name + '\n'; };
  std::ranges::for_each(connected_nodes_, append_name);
  for (const auto& [node, time] : last_seen_times_) {
    if (!waiting_removals_.contains(node)) {
      append_name(node);
    }
  }
  is_request_pending_ = true;
  has_unsaved_changes_ = false;
  next_save_time_ = update_time_ + kMinSaveInterval;
  store_.execute({.puts = {{kRosterKey, std::move(value)}}},
                 [this, removals = std::exchange(waiting_removals_, {})](const store::StoreResult& result) {
                   is_request_pending_ = false;
                   has_unsaved_changes_ |= !result.error.empty();
                   for (const auto& [node, on_done] : removals) {
                     if (result.error.empty()) {
                       last_seen_times_.erase(node);
                     }
                     on_done(result.error.empty());
                   }
                 });
}

}  // namespace privacy_relay::controller::overview
