#include "content/verify/reference_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "content/detect/face_reference.h"
#include "content/transform/reference_format.h"
#include "content/transform/stand_in.h"

namespace privacy_relay::verify {

std::optional<std::string> find_reference_format_error(const Config& config, std::string_view reference) {
  if (config.verifier == VerifierKind::kRegions) {
    if (reference.starts_with("EMB1") || decode_reference(reference)) {
      return std::nullopt;
    }
    return "the reference face is not an embedding (EMB1 or EMB2); send photographs to an enroller, or use "
           "`privacy-relay face register`";
  }
  if (reference.size() > PRIVACY_RELAY_MAX_REFERENCE_BYTES) {
    return fmt::format("the reference face has {} bytes, but a transform takes at most {}", reference.size(),
                       int{PRIVACY_RELAY_MAX_REFERENCE_BYTES});
  }
  const std::optional<std::string_view> format = find_file_format(reference);
  if (!format || std::ranges::count(config.transforms, "stand-in") == 0) {
    return std::nullopt;
  }
  return fmt::format(
      "the reference face has the format {}, but the stand-in transform takes its first {} bytes as the "
      "identity, "
      "and such files share them; register random bytes, or use verifier = \"regions\" for photographs",
      *format, kIdentityBytes);
}

}  // namespace privacy_relay::verify
