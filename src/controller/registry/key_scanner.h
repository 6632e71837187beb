#pragma once

#include <string>
#include <vector>

#include "store/client/store.h"

namespace privacy_relay::registry {

// Returns the range of the keys that start with `prefix`.
[[nodiscard]] store::StoreRange make_prefix_range(std::string_view prefix);

// Divides a range of the store's keys into pages. They are read at different revisions, so that no compaction
// can interrupt a long scan.
//
// etcd visits every key of a range, whatever the limit. So a read ends with the keys that share a prefix with
// its first one. That prefix is the common one of the last full page, and gets shorter after each partial
// page.
class KeyScanner {
 public:
  // Scans the keys that start with `prefix`. `begin_key` and `end_key` narrow that, unless they are empty.
  explicit KeyScanner(std::string_view prefix, const std::string& begin_key = {},
                      const std::string& end_key = {});

  [[nodiscard]] bool is_finished() const { return next_key_ >= end_key_; }
  [[nodiscard]] const std::string& get_next_key() const { return next_key_; }
  [[nodiscard]] store::StoreRange get_range() const;
  // `entries` is the result of get_range().
  void advance(const std::vector<store::StoreEntry>& entries);

 private:
  std::string next_key_;
  std::string end_key_;
  std::size_t min_prefix_size_;
  std::size_t prefix_size_;
};

}  // namespace privacy_relay::registry
