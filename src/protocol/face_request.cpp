#include "protocol/face_request.h"

#include <fmt/format.h>

namespace privacy_relay {

std::optional<std::string> find_reference_error(std::string_view reference) {
  if (reference.size() < kMinReferenceBytes || reference.size() > kMaxReferenceBytes) {
    return fmt::format("the reference face has {} bytes, expected {} to {}", reference.size(),
                       kMinReferenceBytes, kMaxReferenceBytes);
  }
  return std::nullopt;
}

std::optional<std::string> find_write_error(const FaceWrite& write) {
  if (is_canary_id(write.creator)) {
    return fmt::format("creator ID {} is not below 2^63", to_integer(write.creator));
  }
  if (write.request_id.size() > kMaxRequestIdBytes) {
    return fmt::format("request_id has {} bytes, expected at most {}", write.request_id.size(),
                       kMaxRequestIdBytes);
  }
  return write.reference.empty() ? std::nullopt : find_reference_error(write.reference);
}

}  // namespace privacy_relay
