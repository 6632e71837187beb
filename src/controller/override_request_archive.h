#pragma once

#include <fmt/format.h>

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "controller/registry/guarded_store_call.h"

namespace privacy_relay::controller {

// The hashes of committed override requests that no longer fit in the OverrideList, which every relay
// receives. Each is a key of the store.
class OverrideRequestArchive {
 public:
  explicit OverrideRequestArchive(store::Store& store) : store_(store) {}

  // Starts to store a prefix of `hashes`, unless a write is in progress.
  void store_hashes(std::span<const std::uint64_t> hashes) {
    if (std::exchange(is_writing_, true)) {
      return;
    }
    hashes = hashes.first(std::min(hashes.size(), kMaxPutCount));
    store::StoreTransaction transaction;
    for (const std::uint64_t hash : hashes) {
      transaction.puts.push_back({.key = format_key(hash)});
    }
    registry::execute_guarded(
        store_, lifetime_, std::move(transaction),
        [this, written_hashes = std::vector(hashes.begin(), hashes.end())](const store::StoreResult& result) {
          is_writing_ = false;
          if (result.error.empty()) {
            last_stored_hashes_ = written_hashes;
          }
        });
  }

  [[nodiscard]] const std::vector<std::uint64_t>& get_last_stored_hashes() const {
    return last_stored_hashes_;
  }

  // `is_stored` is nullopt if the store has failed.
  void find_hash(std::uint64_t hash, std::function<void(std::optional<bool> is_stored)> on_done) {
    // The put makes the read linearizable.
    registry::execute_guarded(
        store_, lifetime_,
        {.puts = {{.key = "controller/override-request-barrier"}},
         .reads = {{.begin_key = format_key(hash)}},
         .is_urgent = true},
        [on_done = std::move(on_done)](const store::StoreResult& result) {
          on_done(result.error.empty() ? std::optional(!result.ranges.at(0).empty()) : std::nullopt);
        });
  }

 private:
  static constexpr std::size_t kMaxPutCount = 64;  // Below etcd's limit for one transaction.

  static std::string format_key(std::uint64_t hash) {
    return fmt::format("controller/override-requests/{:016x}", hash);
  }

  store::Store& store_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  bool is_writing_ = false;
  std::vector<std::uint64_t> last_stored_hashes_;
};

}  // namespace privacy_relay::controller
