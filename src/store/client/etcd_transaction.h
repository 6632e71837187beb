// Store transactions as unary gRPC calls. etcd's JSON gateway is an order of magnitude slower for large
// transactions (journal/registry-protocol.md).
#pragma once

#include <string>

#include "foundation/http/http_client.h"
#include "store/client/store.h"

namespace privacy_relay::store {

[[nodiscard]] HttpCall make_transaction_call(const std::string& address, const StoreTransaction& transaction,
                                             Duration timeout);

// Throws std::runtime_error for a failed call or a malformed response.
[[nodiscard]] StoreResult decode_transaction_result(const HttpResult& result, std::size_t read_count);

// Of a member's keys and values up to one revision. Only those with equal `compact_revision` are comparable.
struct DatabaseHash {
  std::int64_t compact_revision = 0;
  std::uint32_t hash = 0;

  bool operator==(const DatabaseHash&) const = default;
};

[[nodiscard]] HttpCall make_hash_call(const std::string& address, std::int64_t revision, Duration timeout);
// Throws like decode_transaction_result().
[[nodiscard]] DatabaseHash decode_hash_result(const HttpResult& result);

}  // namespace privacy_relay::store
