#include "controller/events/webhook_message.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "foundation/base/buffer.h"
#include "foundation/base/read_file.h"
#include "foundation/http/api_request.h"
#include "foundation/security/hmac.h"

namespace privacy_relay::events {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxSecretFileBytes = 4096;
constexpr std::size_t kMinKeyBytes = 24;
constexpr std::size_t kMaxKeyBytes = 64;
// By Event::Type.
constexpr auto kTypeNames = std::to_array<std::string_view>(
    {"stream.started", "stream.ended", "stream.refused", "stream.black", "stream.recovered",
     "stream.creator_hidden", "stream.creator_visible", "events.dropped"});

std::string format_digest(std::string_view prefix, std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return fmt::format("{}_{:016x}{:016x}", prefix, hash.high64, hash.low64);
}

Json describe_data(const Event& event) {
  if (event.type() == Event::DROPPED) {
    return {{"count", event.count()}};
  }
  Json data = {{"creator_id", std::to_string(event.creator_id())}};
  if (event.type() != Event::REFUSED) {
    data["stream_id"] = std::to_string(event.stream_id());
  }
  if (!event.reason().empty()) {
    data["reason"] = event.reason();
  }
  if (event.type() == Event::ENDED) {
    data["frame_count"] = event.has_count() ? Json(event.count()) : Json();
  } else if (event.type() == Event::REFUSED) {
    data["description"] = event.description();
    data["retry_after_ms"] = event.count();
  }
  return data;
}

Json describe_event(const Event& event) {
  // A stream has one start and one end.
  const std::string identity =
      event.type() <= Event::ENDED
          ? fmt::format("{} {} {}", static_cast<int>(event.type()), event.creator_id(), event.stream_id())
          : event.SerializeAsString();
  return {
      {"id", format_digest("evt", identity)},
      {"type", std::cmp_less(static_cast<int>(event.type()), kTypeNames.size()) ? kTypeNames.at(event.type())
                                                                                : "unknown"},
      {"timestamp", format_unix_time(std::chrono::milliseconds(event.time_ms()))},
      {"data", describe_data(event)}};
}

}  // namespace

WebhookMessage format_message(const std::vector<Event>& events) {
  Json list = Json::array();
  std::ranges::transform(events, std::back_inserter(list), describe_event);
  Json message = {{"type", "events.batch"}, {"timestamp", list.back().at("timestamp")}};
  message["data"]["events"] = std::move(list);
  std::string body = message.dump(-1, ' ', false, Json::error_handler_t::replace);
  return {format_digest("msg", body), std::move(body)};
}

std::vector<std::string> load_webhook_keys(const std::filesystem::path& path) {
  const std::string content = read_file(path, kMaxSecretFileBytes);
  const absl::string_view text = absl::StripPrefix(content, "\xEF\xBB\xBF");
  std::vector<std::string> keys;
  bool is_valid = true;
  for (absl::string_view secret : absl::StrSplit(text, absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty())) {
    std::string& key = keys.emplace_back();
    is_valid = is_valid && absl::ConsumePrefix(&secret, "whsec_") && absl::Base64Unescape(secret, &key) &&
               key.size() >= kMinKeyBytes && key.size() <= kMaxKeyBytes;
  }
  if (!is_valid || keys.empty()) {
    throw std::runtime_error(fmt::format("each line of {} must be whsec_ and the base64 of {} to {} bytes",
                                         path.string(), kMinKeyBytes, kMaxKeyBytes));
  }
  return keys;
}

std::string sign_message(const WebhookMessage& message, std::int64_t unix_seconds,
                         const std::vector<std::string>& keys) {
  const std::string content = fmt::format("{}.{}.{}", message.id, unix_seconds, message.body);
  std::vector<std::string> signatures;
  for (const std::string& key : keys) {
    signatures.push_back("v1," + absl::Base64Escape(compute_hmac(key, content)));
  }
  return fmt::format("{}", fmt::join(signatures, " "));
}

}  // namespace privacy_relay::events
