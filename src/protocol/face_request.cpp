#include "protocol/face_request.h"

#include <fmt/format.h>
#include <xxhash.h>

namespace privacy_relay {

// One hash over all fields. XXH3 combines its seed linearly with an input of up to 8 bytes, so using
// expected_version as the seed would make different writes with short request IDs collide.
std::uint64_t compute_fingerprint(const FaceWrite& write) {
  const std::string fields =
      fmt::format("{} {} {}{}", to_integer(write.expected_version), write.request_id.size(), write.request_id,
                  write.operation.empty() ? write.reference : write.operation);
  return XXH3_64bits(fields.data(), fields.size());
}

// Each write replaced the version of the one before it, or version 0.
std::optional<FaceVersion> find_retried_version(FaceWrite write,
                                                const std::vector<CommittedWrite>& recent_writes) {
  write.expected_version = FaceVersion{};
  for (const CommittedWrite& committed : recent_writes) {
    if (committed.fingerprint == compute_fingerprint(write)) {
      return write.expected_version;
    }
    write.expected_version = committed.version;
  }
  return std::nullopt;
}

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
