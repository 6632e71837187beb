#pragma once

#include <algorithm>
#include <queue>
#include <tuple>
#include <vector>

#include "foundation/base/types.h"

namespace privacy_relay {

// Start-time fair queueing of CPU time. Items that always have work get equal shares, and an item that has
// used less than that goes ahead of all of them.
template <typename Item>
class FairQueue {
 public:
  // Each item keeps one: the virtual time at which its last turn ended.
  using Account = Duration;

  void push(Item& item, Account& account) {
    account = std::max(account, virtual_time_);
    entries_.push({account, ++push_count_, &item});
  }

  // The caller adds the duration of the turn to the item's account before it pushes the item again.
  [[nodiscard]] Item& pop() {
    const auto [start_time, push_index, item] = entries_.top();
    entries_.pop();
    virtual_time_ = start_time;
    return *item;
  }

  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  using Entry = std::tuple<Duration, std::uint64_t, Item*>;

  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> entries_;
  Duration virtual_time_{};
  std::uint64_t push_count_ = 0;
};

}  // namespace privacy_relay
