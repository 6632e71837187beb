#include "media/ingest/amf.h"

#include <fmt/format.h>

#include <bit>

#include "media/codec/byte_parsing.h"

namespace privacy_relay::ingest {
namespace {

enum Marker : std::uint8_t {
  kNumber = 0,
  kBoolean = 1,
  kString = 2,
  kObject = 3,
  kNull = 5,
  kUndefined = 6,
  kAssociativeArray = 8,
  kObjectEnd = 9,
  kArray = 10,
};
constexpr int kMaxDepth = 8;

std::string consume_string(std::string_view& bytes) {
  return std::string(consume_bytes(bytes, consume_big_endian(bytes, 2)));
}

nlohmann::json consume_value(std::string_view& bytes, int depth) {  // NOLINT(misc-no-recursion)
  if (depth > kMaxDepth) {
    throw std::runtime_error(fmt::format("an RTMP command nests more than {} values", kMaxDepth));
  }
  nlohmann::json value;
  switch (const std::uint64_t marker = consume_big_endian(bytes, 1)) {
    case kNumber:
      return std::bit_cast<double>(consume_big_endian(bytes, sizeof(double)));
    case kBoolean:
      return consume_big_endian(bytes, 1) != 0;
    case kString:
      return consume_string(bytes);
    case kNull:
    case kUndefined:
      return value;
    case kAssociativeArray:
    case kObject:
      consume_bytes(bytes, marker == kObject ? 0 : 4);  // The count of entries is only a hint.
      for (std::string key; !(key = consume_string(bytes)).empty();) {
        value[key] = consume_value(bytes, depth + 1);
      }
      consume_bytes(bytes, sizeof(kObjectEnd));
      return value;
    case kArray:
      for (std::uint64_t count = consume_big_endian(bytes, 4); count > 0 && !bytes.empty(); --count) {
        value.push_back(consume_value(bytes, depth + 1));
      }
      return value;
    default:
      throw std::runtime_error(fmt::format("an RTMP command has the unsupported AMF type {}", marker));
  }
}

void append_string(std::string& bytes, std::string_view text) {
  append_big_endian(bytes, text.size(), 2);
  bytes += text;
}

void append_value(std::string& bytes, const nlohmann::json& value) {  // NOLINT(misc-no-recursion)
  if (value.is_number()) {
    bytes += kNumber;
    append_big_endian(bytes, std::bit_cast<std::uint64_t>(value.get<double>()), sizeof(double));
  } else if (value.is_string()) {
    bytes += kString;
    append_string(bytes, value.get<std::string>());
  } else if (value.is_object()) {
    bytes += kObject;
    for (const auto& [key, member] : value.items()) {
      append_string(bytes, key);
      append_value(bytes, member);
    }
    append_string(bytes, "");
    bytes += kObjectEnd;
  } else {
    bytes += kNull;
  }
}

}  // namespace

nlohmann::json decode_amf_values(std::string_view bytes) {
  nlohmann::json values = nlohmann::json::array();
  while (!bytes.empty()) {
    values.push_back(consume_value(bytes, 0));
  }
  return values;
}

std::string encode_amf_values(const nlohmann::json& values) {
  std::string bytes;
  for (const nlohmann::json& value : values) {
    append_value(bytes, value);
  }
  return bytes;
}

void append_big_endian(std::string& bytes, std::uint64_t value, std::size_t byte_count) {
  while (byte_count-- > 0) {
    bytes += static_cast<char>(value >> 8 * byte_count);
  }
}

}  // namespace privacy_relay::ingest
