#pragma once

#include <map>
#include <string>
#include <string_view>

namespace privacy_relay {

// Names are in lower case.
using HttpHeaders = std::map<std::string, std::string>;

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  HttpHeaders headers;
};

// The body is {"error": description}.
[[nodiscard]] HttpResponse make_error_response(int status, std::string_view description);

}  // namespace privacy_relay
