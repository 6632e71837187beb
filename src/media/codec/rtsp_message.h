// The text of RTSP 1.0 (RFC 2326).
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace privacy_relay {

struct RtspMessage {
  // Removes a response, or a server's request, from the start of `bytes`. Returns nullopt if it is
  // incomplete.
  [[nodiscard]] static std::optional<RtspMessage> consume(std::string_view& bytes);

  // `name` is in lower case.
  [[nodiscard]] std::vector<std::string_view> list_headers(std::string_view name) const;
  // Returns "" if it is missing.
  [[nodiscard]] std::string_view get_header(std::string_view name) const;

  int status = 0;  // 0 for a request.
  std::vector<std::pair<std::string, std::string>> headers;
  std::string body;
};

// Returns the value of `name` in a list such as `a=1;b=2` or `a="1", b=2`, or "".
[[nodiscard]] std::string_view find_parameter(std::string_view list, std::string_view name);

// Returns the decimal number at the start of `text`.
[[nodiscard]] std::optional<std::uint32_t> parse_leading_number(std::string_view text);

// Returns the Authorization header that answers the challenges of a response with status 401, or "" if none
// is Basic or Digest with MD5. `credentials` is USER:PASSWORD, and `request_count` increases with each call.
[[nodiscard]] std::string create_authorization(const RtspMessage& refusal, std::string_view credentials,
                                               std::string_view method, std::string_view url,
                                               int request_count);

// Returns the first section of `media_type` in the SDP text `description`, with lines that end in CRLF, or
// "". An empty `media_type` selects the session's lines.
[[nodiscard]] std::string find_section(std::string_view description, std::string_view media_type);

// Servers expect a relative URL to be appended, also to a query.
[[nodiscard]] std::string resolve_control_url(std::string_view section, const std::string& base_url);

}  // namespace privacy_relay
