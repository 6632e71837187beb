#include "foundation/http/http_message.h"

#include <nlohmann/json.hpp>

namespace privacy_relay {

HttpResponse make_error_response(int status, std::string_view description) {
  // The description may quote a request, which need not be valid UTF-8.
  const nlohmann::json body = {{"error", description}};
  return {.status = status,
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n"};
}

}  // namespace privacy_relay
