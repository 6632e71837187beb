#include "media/codec/rtsp_message.h"

extern "C" {
#include <libavutil/avstring.h>
#include <libavutil/base64.h>
#include <libavutil/md5.h>
#include <libavutil/random_seed.h>
}

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "media/codec/byte_parsing.h"

namespace privacy_relay {
namespace {

std::string_view trim_spaces(std::string_view text) {
  consume_bytes(text, text.find_first_not_of(" \t\r\n"));
  return text.substr(0, text.find_last_not_of(" \t\r\n") + 1);
}

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(), av_tolower);
  return result;
}

const std::uint8_t* get_bytes(std::string_view text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}

std::string hash_fields(std::initializer_list<std::string_view> fields) {
  const std::string text = fmt::format("{}", fmt::join(fields, ":"));
  std::array<std::uint8_t, 16> hash{};
  av_md5_sum(hash.data(), get_bytes(text), text.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

// See RFC 2617, 3.2.2.
std::string create_digest(std::string_view challenge, std::string_view credentials, std::string_view method,
                          std::string_view url, int request_count) {
  const std::string_view user = consume_until(credentials, ":");
  const std::string_view realm = find_parameter(challenge, "realm");
  const std::string_view nonce = find_parameter(challenge, "nonce");
  std::string header =
      fmt::format(R"(Digest username="{}", realm="{}", nonce="{}", uri="{}")", user, realm, nonce, url);
  std::string nonces(nonce);
  if (!find_parameter(challenge, "qop").empty()) {
    const std::uint32_t client_nonce = av_get_random_seed();
    nonces += fmt::format(":{:08x}:{:08x}:auth", request_count, client_nonce);
    header += fmt::format(R"(, qop=auth, nc={:08x}, cnonce="{:08x}")", request_count, client_nonce);
  }
  if (const std::string_view opaque = find_parameter(challenge, "opaque"); !opaque.empty()) {
    header += fmt::format(R"(, opaque="{}")", opaque);
  }
  if (!find_parameter(challenge, "algorithm").empty()) {
    header += R"(, algorithm="MD5")";
  }
  return fmt::format(
      R"({}, response="{}")", header,
      hash_fields({hash_fields({user, realm, credentials}), nonces, hash_fields({method, url})}));
}

}  // namespace

std::optional<RtspMessage> RtspMessage::consume(std::string_view& bytes) {
  std::string_view rest = bytes;
  RtspMessage message;
  for (bool is_first_line = true;; is_first_line = false) {
    if (rest.find('\n') == std::string_view::npos) {
      return std::nullopt;
    }
    std::string_view line = trim_spaces(consume_until(rest, "\n"));
    if (line.empty()) {
      break;
    }
    if (!is_first_line) {
      std::string name = to_lower_case(trim_spaces(consume_until(line, ":")));
      message.headers.emplace_back(std::move(name), trim_spaces(line));
    } else if (consume_until(line, " ").starts_with("RTSP/")) {
      message.status = static_cast<int>(parse_leading_number(line).value_or(0));
    }
  }
  const std::size_t body_bytes = parse_leading_number(message.get_header("content-length")).value_or(0);
  if (rest.size() < body_bytes) {
    return std::nullopt;
  }
  message.body = consume_bytes(rest, body_bytes);
  bytes = rest;
  return message;
}

std::vector<std::string_view> RtspMessage::list_headers(std::string_view name) const {
  std::vector<std::string_view> values;
  for (const auto& [header_name, value] : headers) {
    if (header_name == name) {
      values.push_back(value);
    }
  }
  return values;
}

std::string_view RtspMessage::get_header(std::string_view name) const {
  const std::vector<std::string_view> values = list_headers(name);
  return values.empty() ? "" : values.front();
}

std::string_view find_parameter(std::string_view list, std::string_view name) {
  while (list.find('=') != std::string_view::npos) {
    std::string_view key = trim_spaces(consume_until(list, "="));
    key.remove_prefix(key.find_last_of(" ,;") + 1);
    const bool is_quoted = list.starts_with('"');
    consume_bytes(list, is_quoted ? 1 : 0);
    const std::string_view value =
        is_quoted ? consume_until(list, "\"") : trim_spaces(consume_bytes(list, list.find_first_of(",;")));
    if (to_lower_case(key) == name) {
      return value;
    }
  }
  return {};
}

std::optional<std::uint32_t> parse_leading_number(std::string_view text) {
  std::uint32_t number = 0;
  return std::from_chars(text.data(), text.data() + text.size(), number).ec == std::errc()
             ? std::optional(number)
             : std::nullopt;
}

std::string create_authorization(const RtspMessage& refusal, std::string_view credentials,
                                 std::string_view method, std::string_view url, int request_count) {
  std::string header;
  for (const std::string_view challenge : refusal.list_headers("www-authenticate")) {
    const std::string algorithm = to_lower_case(find_parameter(challenge, "algorithm"));
    if (to_lower_case(challenge).starts_with("digest") && (algorithm.empty() || algorithm == "md5")) {
      return create_digest(challenge, credentials, method, url, request_count);
    }
    if (to_lower_case(challenge).starts_with("basic")) {
      std::vector<char> encoded(AV_BASE64_SIZE(credentials.size()));
      header = fmt::format("Basic {}",
                           av_base64_encode(encoded.data(), static_cast<int>(encoded.size()),
                                            get_bytes(credentials), static_cast<int>(credentials.size())));
    }
  }
  return header;
}

std::string find_section(std::string_view description, std::string_view media_type) {
  std::string section;
  for (bool is_selected = media_type.empty(); !description.empty();) {
    std::string_view line = consume_until(description, "\n");
    line = trim_spaces(line.substr(0, line.find('\r')));  // As libav does.
    if (line.starts_with("m=")) {
      is_selected = section.empty() && line.starts_with(fmt::format("m={} ", media_type));
    }
    // libav would resolve the host of a connection line.
    if (is_selected && !line.starts_with("c=")) {
      section += fmt::format("{}\r\n", line);
    }
  }
  return section;
}

std::string resolve_control_url(std::string_view section, const std::string& base_url) {
  consume_until(section, "\na=control:");
  const std::string_view control = consume_until(section, "\r");
  if (control.empty() || control == "*") {
    return base_url;
  }
  return control.find("://") != std::string_view::npos
             ? std::string(control)
             : fmt::format("{}{}{}", base_url, base_url.ends_with('/') ? "" : "/", control);
}

}  // namespace privacy_relay
