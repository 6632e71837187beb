// Store transactions as unary gRPC calls. etcd's JSON gateway is an order of magnitude slower for large
// transactions (journal/registry-protocol.md).
#pragma once

#include <string>

#include "http/http_client.h"
#include "store/store.h"

namespace privacy_relay::store {

[[nodiscard]] HttpCall make_transaction_call(const std::string& address, const StoreTransaction& transaction,
                                             Duration timeout);

// Throws std::runtime_error for a failed call or a malformed response.
[[nodiscard]] StoreResult decode_transaction_result(const HttpResult& result, std::size_t read_count);

}  // namespace privacy_relay::store
