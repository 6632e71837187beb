#pragma once

#include <compare>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "foundation/base/types.h"
#include "store/client/store.h"

namespace privacy_relay::controller::overview {

struct NodeName {
  std::string role;  // "relay" or "worker".
  std::string name;
  auto operator<=>(const NodeName&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct MissingNode {
  NodeName node;
  Duration absence{};  // Since this controller last saw it, or learned of it.
};

// Remembers the relays and workers that have been connected, so that one that disappears without a drain is
// reported for a day. The leader keeps the names in the store, for its successor.
class NodeRoster {
 public:
  // `store` must not invoke a callback after this object is destroyed.
  explicit NodeRoster(store::Store& store) : store_(store) {}

  // Call one of these two periodically: the second if the connected nodes have not changed.
  void update_nodes(const std::set<NodeName>& connected_nodes, bool is_leader, TimePoint now);
  void advance_time(bool is_leader, TimePoint now);
  // The node has stopped on purpose, so it is not missing.
  void record_departure(const NodeName& node, TimePoint now);
  // Stops reporting a node that was removed on purpose. It has no lasting effect on a connected node.
  // `on_done` gets true once the store has the change, which only the leader can make.
  void forget_node(const NodeName& node, std::function<void(bool is_stored)> on_done);
  [[nodiscard]] std::vector<MissingNode> list_missing_nodes() const;

 private:
  void refuse_removals();
  void load_names();
  void save_names();

  store::Store& store_;
  std::set<NodeName> connected_nodes_;
  std::map<NodeName, TimePoint> last_seen_times_;  // Of the other nodes.
  // The store may still list these, if the previous leader failed before it had removed them.
  std::map<NodeName, TimePoint> departure_times_;
  std::multimap<NodeName, std::function<void(bool)>> waiting_removals_;
  TimePoint update_time_;
  TimePoint next_save_time_;
  bool is_loaded_ = false;  // In this term of leadership.
  bool has_unsaved_changes_ = false;
  bool is_request_pending_ = false;
};

}  // namespace privacy_relay::controller::overview
