#pragma once

#include <cstddef>
#include <functional>
#include <list>

#include "foundation/base/metrics.h"

namespace privacy_relay {

// Bounds the number and the total memory of one class of a loop's accepted connections.
class ClientBudget {
 public:
  // Which connection is evicted when there are too many.
  enum class EvictionOrder : std::uint8_t { kOldestFirst, kNewestFirst };

  // A connection's entry in a budget. The destructor removes it.
  class Share {
   public:
    // `evict` must destroy the share.
    Share(ClientBudget& budget, std::function<void()> evict);
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share();

    void set_buffered_bytes(std::size_t byte_count) {
      budget_.buffered_bytes_ += byte_count - buffered_bytes_;
      buffered_bytes_ = byte_count;
    }

   private:
    friend class ClientBudget;

    ClientBudget& budget_;
    std::size_t buffered_bytes_ = 0;
    std::list<Share*>::iterator position_;
    std::function<void()> evict_;
  };

  ClientBudget(std::size_t max_connection_count, std::size_t max_buffered_bytes, EvictionOrder order,
               prometheus::Counter& eviction_counter)
      : max_connection_count_(max_connection_count),
        max_buffered_bytes_(max_buffered_bytes),
        order_(order),
        eviction_counter_(eviction_counter) {}

  [[nodiscard]] std::size_t get_max_connection_count() const { return max_connection_count_; }
  void set_limits(std::size_t max_connection_count, std::size_t max_buffered_bytes) {
    max_connection_count_ = max_connection_count;
    max_buffered_bytes_ = max_buffered_bytes;
  }
  // Must not run inside a callback of a connection in this budget.
  void evict_excess() {
    while (shares_.size() > max_connection_count_ || buffered_bytes_ > max_buffered_bytes_) {
      evict_connection();
    }
  }
  // Evicts the largest connection if memory is the limit, and otherwise the first in the eviction order.
  void evict_connection();

 private:
  std::size_t max_connection_count_;
  std::size_t max_buffered_bytes_;
  EvictionOrder order_;
  prometheus::Counter& eviction_counter_;
  std::list<Share*> shares_;  // In eviction order.
  std::size_t buffered_bytes_ = 0;
};

}  // namespace privacy_relay
