#include "foundation/net/client_budget.h"

#include <algorithm>

namespace privacy_relay {

ClientBudget::Share::Share(ClientBudget& budget, std::function<void()> evict)
    : budget_(budget),
      position_(budget.shares_.insert(
          budget.order_ == EvictionOrder::kOldestFirst ? budget.shares_.end() : budget.shares_.begin(),
          this)),
      evict_(std::move(evict)) {}

ClientBudget::Share::~Share() {
  set_buffered_bytes(0);
  budget_.shares_.erase(position_);
}

void ClientBudget::evict_connection() {
  if (shares_.empty()) {
    return;
  }
  const Share* share = shares_.front();
  if (buffered_bytes_ > max_buffered_bytes_) {
    share = *std::ranges::max_element(shares_, {}, [](const Share* entry) { return entry->buffered_bytes_; });
  }
  eviction_counter_.Increment();
  // A copy, because it destroys the share.
  const std::function<void()> evict = share->evict_;
  evict();
}

}  // namespace privacy_relay
