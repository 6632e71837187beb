#pragma once

#include <functional>
#include <string>

#include "foundation/base/shard.h"

namespace privacy_relay::controller {

// Delivers `body` at most once to ShardService::handle_transfer() of a controller of `cell`: the one with
// `controller_index`, modulo their number. `on_result` runs once, within a bounded time, and not inside the
// call.
using ShardTransport =
    std::function<void(CellId cell, std::size_t controller_index, std::string body,
                       std::function<void(const std::string& error, const std::string& body)> on_result)>;

}  // namespace privacy_relay::controller
