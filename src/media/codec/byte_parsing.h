// Each function removes a prefix from `bytes`. One that reaches beyond the end takes what there is.
#pragma once

#include <cstdint>
#include <string_view>

namespace privacy_relay {

inline std::string_view consume_bytes(std::string_view& bytes, std::size_t byte_count) {
  const std::string_view prefix = bytes.substr(0, byte_count);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

// Also removes `separator`, which is not in the result.
inline std::string_view consume_until(std::string_view& bytes, std::string_view separator) {
  const std::string_view prefix = consume_bytes(bytes, bytes.find(separator));
  consume_bytes(bytes, separator.size());
  return prefix;
}

inline std::uint64_t consume_big_endian(std::string_view& bytes, std::size_t byte_count) {
  std::uint64_t value = 0;
  for (const char byte : consume_bytes(bytes, byte_count)) {
    value = value << 8U | static_cast<std::uint8_t>(byte);
  }
  return value;
}

inline std::uint64_t consume_little_endian(std::string_view& bytes, std::size_t byte_count) {
  const std::string_view field = consume_bytes(bytes, byte_count);
  std::uint64_t value = 0;
  for (auto byte = field.rbegin(); byte != field.rend(); ++byte) {
    value = value << 8U | static_cast<std::uint8_t>(*byte);
  }
  return value;
}

}  // namespace privacy_relay
