#pragma once

#include <string_view>
#include <vector>

#include "foundation/http/http_server.h"

namespace privacy_relay {

// Returns the content of each part of a multipart body (RFC 2046), or else the whole body unless it is empty.
// The results point into `request`. Throws RequestError if a multipart body is malformed.
[[nodiscard]] std::vector<std::string_view> split_body_parts(const HttpRequest& request);

}  // namespace privacy_relay
