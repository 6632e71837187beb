// Action Message Format 0, the encoding of RTMP's commands.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace privacy_relay::ingest {

// Returns an array of the values in `bytes`. Throws std::runtime_error for a type that no command uses.
[[nodiscard]] nlohmann::json decode_amf_values(std::string_view bytes);
// `values` is an array of numbers, strings, nulls and objects of those.
[[nodiscard]] std::string encode_amf_values(const nlohmann::json& values);

void append_big_endian(std::string& bytes, std::uint64_t value, std::size_t byte_count);

}  // namespace privacy_relay::ingest
