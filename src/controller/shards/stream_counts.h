#pragma once

#include <array>
#include <map>
#include <string>

#include "foundation/base/shard.h"

namespace privacy_relay::controller {

// Both are by the name of a worker pool, for the streams whose zone requires that pool. The empty name stands
// for all streams.
using StreamCounts = std::map<std::string, std::array<std::uint32_t, kShardCount>>;
using StreamRooms = std::map<std::string, std::uint64_t>;

}  // namespace privacy_relay::controller
