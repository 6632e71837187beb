#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>

#include "protocol/health.pb.h"

namespace privacy_relay::controller {

// The latest directory entry of each node, in the order of their changes. A relay reads it with a cursor, so
// a change costs the same for any number of relays, and a slow relay has no queue.
class DirectoryLog {
 public:
  void record_entry(const wire::DirectoryEntry& entry) {
    std::string key = entry.has_worker() ? "worker " + std::to_string(entry.worker().incarnation())
                                         : "relay " + entry.relay_address();
    entries_.erase(std::exchange(versions_[key], ++last_version_));
    wire::HealthUpdate update;
    *update.add_entries() = entry;
    entries_[last_version_] = update.SerializeAsString();
    if (entry.is_removed()) {
      removals_.emplace_back(last_version_, std::move(key));
    }
  }

  // Returns a serialized HealthUpdate with the next entries after `version`, and advances `version`.
  [[nodiscard]] std::string read_entries(std::uint64_t& version) const {
    std::string encoded;
    for (auto entry = entries_.upper_bound(version);
         entry != entries_.end() && encoded.size() < kMaxReadBytes; ++entry) {
      encoded += entry->second;
      version = entry->first;
    }
    return encoded;
  }

  [[nodiscard]] std::uint64_t get_version() const { return last_version_; }

  // `version` is the lowest cursor of any relay.
  void forget_removals_until(std::uint64_t version) {
    for (; !removals_.empty() && removals_.front().first <= version; removals_.pop_front()) {
      if (entries_.erase(removals_.front().first) > 0) {
        versions_.erase(removals_.front().second);
      }
    }
  }

 private:
  // About a thousand workers.
  static constexpr std::size_t kMaxReadBytes = std::size_t{64} << 10U;

  std::uint64_t last_version_ = 0;
  absl::btree_map<std::uint64_t, std::string> entries_;  // By version. Protobuf merges concatenated messages.
  absl::flat_hash_map<std::string, std::uint64_t> versions_;
  std::deque<std::pair<std::uint64_t, std::string>> removals_;
};

}  // namespace privacy_relay::controller
