#include "gateway/hls_session.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <array>

#include "foundation/security/openssl_support.h"
#include "protocol/stream_token.h"

namespace privacy_relay::gateway {
namespace {

constexpr std::string_view kSequenceTag = "#EXT-X-MEDIA-SEQUENCE:";
constexpr std::string_view kUriAttribute = "URI=\"";

std::vector<std::string> split_lines(std::string_view playlist) {
  return absl::StrSplit(std::string(playlist), '\n', absl::SkipEmpty());
}

}  // namespace

std::optional<HlsSegment> parse_segment_name(std::string_view file_name) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(file_name), '_');
  if (fields.size() != 3 || fields[0].empty()) {
    return std::nullopt;
  }
  HlsSegment segment{fields[0]};
  absl::string_view number = fields[2];
  return absl::ConsumePrefix(&number, "seg") && absl::ConsumeSuffix(&number, ".mp4") &&
                 absl::SimpleAtoi(number, &segment.number)
             ? std::optional(segment)
             : std::nullopt;
}

std::optional<HlsSession> HlsSession::start_after(std::string_view playlist) {
  const std::vector<std::string> lines = split_lines(playlist);
  const std::optional<HlsSegment> last = lines.empty() ? std::nullopt : parse_segment_name(lines.back());
  return last ? std::optional(HlsSession{{last->muxer, last->number + 2}}) : std::nullopt;
}

std::string HlsSession::sign_session(CreatorId creator, std::string_view secret) const {
  const std::string content = fmt::format("{}.{}", first_segment.muxer, first_segment.number);
  const std::string message = fmt::format("{}.{}", to_integer(creator), content);
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> signature{};
  check_openssl(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), to_bytes(message).data(),
                     message.size(), signature.data(), nullptr) != nullptr,
                "sign an HLS session");
  return content + "." + absl::WebSafeBase64Escape(std::string(to_string_view(signature)));
}

std::optional<HlsSession> HlsSession::verify_session(std::string_view text, CreatorId creator,
                                                     std::string_view secret) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(text), '.');
  HlsSession session{{fields[0]}};
  return fields.size() == 3 && absl::SimpleAtoi(fields[1], &session.first_segment.number) &&
                 is_same_stream_token(session.sign_session(creator, secret), text)
             ? std::optional(session)
             : std::nullopt;
}

FilteredPlaylist filter_playlist(std::string_view playlist, const HlsSession& session,
                                 std::string_view query) {
  FilteredPlaylist result;
  std::string segment_tags;
  for (std::string& line : split_lines(playlist)) {
    if (const std::size_t position = line.find(kUriAttribute); position != std::string::npos) {
      line.insert(std::min(line.find('"', position + kUriAttribute.size()), line.size()), query);
    }
    if (line.starts_with("#EXTINF:") || line.starts_with("#EXT-X-PROGRAM-DATE-TIME:")) {
      segment_tags += line + "\n";
    } else if (line.starts_with('#')) {
      result.text += line.starts_with(kSequenceTag) ? "" : line + "\n";
    } else if (const std::optional<HlsSegment> segment = parse_segment_name(line); !segment) {
      result.text += fmt::format("{}{}\n", line, query);
    } else if (session.permits_segment(*segment)) {
      if (result.segment_count++ == 0) {
        result.text += fmt::format("{}{}\n", kSequenceTag, segment->number);
      }
      result.text += fmt::format("{}{}{}\n", std::exchange(segment_tags, {}), line, query);
    } else {
      segment_tags.clear();
    }
  }
  return result;
}

}  // namespace privacy_relay::gateway
