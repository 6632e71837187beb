// The bodies below /v1/shards, which controllers and their clients share. The parsers throw
// std::invalid_argument.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/shard_table.h"

namespace privacy_relay {

[[nodiscard]] nlohmann::ordered_json encode_shard_map(const ShardMap& map);
[[nodiscard]] ShardMap parse_shard_map(const nlohmann::json& body);

// It has the fields of encode_shard_map() too. Of the moves it has only the other cell, and whether an
// erasure is pending.
[[nodiscard]] nlohmann::ordered_json encode_shard_table(const ShardTable& table);
[[nodiscard]] ShardTable parse_shard_table(const nlohmann::json& body);

// Parses the field `name` of `body`, an integer below `limit`, or a list of such integers.
[[nodiscard]] std::uint32_t parse_index(const nlohmann::json& body, const char* name, std::uint32_t limit);
[[nodiscard]] std::vector<std::uint32_t> parse_indices(const nlohmann::json& body, const char* name,
                                                       std::uint32_t limit);

}  // namespace privacy_relay
