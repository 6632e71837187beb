// Reads the bbolt database file of a stopped etcd 3.4. Starting etcd to ask it would change the replica.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <istream>
#include <optional>
#include <string>

#include "store/client/store.h"

namespace privacy_relay::store_supervisor {

// The newest revision of every key, without the values.
struct DatabaseSummary {
  struct Entry {
    std::int64_t modification_revision = 0;
    std::uint64_t value_hash = 0;
    bool operator==(const Entry&) const = default;
  };

  // True if `entry`, from a later state of the same history, should be in this database and is not.
  [[nodiscard]] bool contradicts_entry(const store::StoreEntry& entry) const;

  absl::btree_map<std::string, Entry> entries;
  std::int64_t revision = 0;  // The highest one in `entries`.
};

// Returns nothing if `file` cannot be read, or its structure is damaged.
[[nodiscard]] std::optional<DatabaseSummary> read_database_summary(std::istream& file);

}  // namespace privacy_relay::store_supervisor
