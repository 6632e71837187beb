#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "controller/streams/stream_records.h"

namespace privacy_relay::controller {

// Erases the list of past streams of each creator whose face was deleted, once no subscriber needs it. Every
// controller does that, because each may be the only one that has seen the deletion and still runs.
class HistoryEraser {
 public:
  HistoryEraser(Runtime& runtime, const registry::Registry& registry, StreamRecords& records);

  void add_creator(CreatorId creator);

 private:
  void erase_due_histories();

  Runtime& runtime_;
  const registry::Registry& registry_;
  StreamRecords& records_;
  absl::btree_set<CreatorId> creators_;
  std::deque<std::pair<TimePoint, CreatorId>> due_times_;  // One for each of creators_, in ascending order.
  PeriodicTimer timer_;
};

}  // namespace privacy_relay::controller
