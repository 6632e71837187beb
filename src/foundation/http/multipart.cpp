#include "foundation/http/multipart.h"

#include <absl/strings/ascii.h>

#include <cstring>

#include "foundation/http/api_request.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxBoundaryBytes = 70;
constexpr std::size_t kMaxPartCount = 100;

// memmem() takes linear time for any input.
std::size_t find_delimiter(std::string_view text, std::string_view delimiter) {
  const void* match = memmem(text.data(), text.size(), delimiter.data(), delimiter.size());
  if (match == nullptr) {
    throw RequestError(400, "the multipart body is truncated, or does not have the boundary of content-type");
  }
  return static_cast<const char*>(match) - text.data();
}

std::string parse_boundary(const std::string& content_type) {
  constexpr std::string_view kParameter = "boundary=";
  const std::size_t offset = absl::AsciiStrToLower(content_type).find(kParameter);
  std::string boundary = offset == std::string::npos ? "" : content_type.substr(offset + kParameter.size());
  boundary = boundary.starts_with('"') ? boundary.substr(1, boundary.find('"', 1) - 1)
                                       : boundary.substr(0, boundary.find_first_of("; "));
  if (boundary.empty() || boundary.size() > kMaxBoundaryBytes) {
    throw RequestError(400, "a multipart content-type needs a boundary of 1 to 70 characters");
  }
  return boundary;
}

}  // namespace

std::vector<std::string_view> split_body_parts(const HttpRequest& request) {
  std::string_view rest = request.body;
  const auto content_type = request.headers.find("content-type");
  if (content_type == request.headers.end() ||
      !absl::AsciiStrToLower(content_type->second).starts_with("multipart/")) {
    return rest.empty() ? std::vector<std::string_view>() : std::vector{rest};
  }
  const std::string delimiter = "\r\n--" + parse_boundary(content_type->second);
  // The first delimiter need not follow a line break.
  rest.remove_prefix(rest.starts_with(delimiter.substr(2))
                         ? delimiter.size() - 2
                         : find_delimiter(rest, delimiter) + delimiter.size());
  std::vector<std::string_view> parts;
  while (!rest.starts_with("--")) {
    const std::string_view part = rest.substr(0, find_delimiter(rest, delimiter));
    parts.push_back(part.substr(find_delimiter(part, "\r\n\r\n") + 4));
    rest.remove_prefix(part.size() + delimiter.size());
    if (parts.size() > kMaxPartCount) {
      throw RequestError(400, "the multipart body has more than 100 parts");
    }
  }
  return parts;
}

}  // namespace privacy_relay
