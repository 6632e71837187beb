// The durable key-value store as controllers see it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace privacy_relay::store {

struct StoreEntry {
  std::string key;
  std::string value;
  std::int64_t modification_revision = 0;
};

struct StoreRange {
  std::string begin_key;
  std::string end_key;        // Exclusive. Empty selects begin_key alone.
  std::int64_t limit = 0;     // 0 is unlimited.
  std::int64_t revision = 0;  // 0 reads the newest revision.
};

// Atomic. Only a transaction that contains a put goes through consensus; any other may return stale data.
struct StoreTransaction {
  struct Condition {
    std::string key;
    std::int64_t modification_revision = 0;  // 0 requires that the key is absent.
  };
  struct Put {
    std::string key;
    std::string value;
  };

  std::vector<Condition> conditions;
  std::vector<Put> puts;              // Applied if every condition holds.
  std::vector<StoreRange> deletions;  // Applied if every condition holds.
  std::vector<StoreRange> reads;      // Evaluated last, whether or not the conditions hold.
  bool is_urgent = false;             // It does not wait behind this client's other transactions.
};

struct StoreResult {
  // Not empty after a timeout or another failure. The transaction may have committed, or may commit later.
  std::string error;
  bool conditions_held = false;
  std::int64_t revision = 0;                    // The store revision after the transaction.
  std::vector<std::vector<StoreEntry>> ranges;  // One for each read, in key order.
};

// Callbacks run on the caller's Runtime thread, never from inside a method, and never after destruction.
class Store {
 public:
  virtual ~Store() = default;
  // `on_result` is invoked exactly once, within a bounded time.
  virtual void execute(StoreTransaction transaction, std::function<void(StoreResult)> on_result) = 0;
  // Invokes `on_change` soon after `key` changes, for the lifetime of the store. It is only a hint:
  // notifications may be lost, merged or spurious.
  virtual void watch(const std::string& key, std::function<void()> on_change) = 0;
};

}  // namespace privacy_relay::store
