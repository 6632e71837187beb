#include "controller/registry/face_update.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "foundation/security/tokens.h"

namespace privacy_relay::registry {
namespace {

HttpResponse make_redirect_response(const FaceUpdate& update, FaceVersion version) {
  std::map<std::string, std::string> parameters = update.redirect_parameters;
  parameters["expected_version"] = std::to_string(to_integer(version));
  const std::string location = format_target(update.path, parameters);
  nlohmann::ordered_json body = describe_version(update.write.creator, version);
  body["error"] = fmt::format("nothing was written; repeat the request at {} (curl: --location)", location);
  HttpResponse response = make_json_response(body, 307);
  response.headers["location"] = location;
  return response;
}

void submit_write(Registry& registry, FaceUpdate update, const HttpReply& reply) {
  FaceWrite write = std::exchange(update.write, {.creator = update.write.creator});
  registry.write_face(std::move(write), [update = std::move(update), reply](const FaceResult& result) {
    if (result.status == FaceStatus::kOk && update.no_effect_error) {
      reply(update.no_effect_error->make_response());
      return;
    }
    const bool is_redirected =
        update.redirects_on_conflict && result.status == FaceStatus::kConflict && !result.may_have_applied;
    reply(is_redirected ? make_redirect_response(update, result.version)
                        : make_result_response(update.write.creator, result));
  });
}

// The fingerprint then tells a retry that its first attempt changed nothing.
FaceWrite mark_no_effect(FaceWrite write) {
  write.operation += " without effect";
  return write;
}

void continue_update(Registry& registry, FaceUpdate update, const FaceResult& current,
                     const HttpReply& reply) {
  FaceWrite& write = update.write;
  const bool had_no_effect =
      update.no_effect_error && find_retried_version(mark_no_effect(write), current.recent_writes);
  const std::optional<FaceVersion> retried_version =
      update.has_expected_version
          ? std::nullopt
          : find_retried_version(had_no_effect ? mark_no_effect(write) : write, current.recent_writes);
  write.expected_version = retried_version.value_or(write.expected_version);
  // This request may have waited in a paused controller while its client gave up and wrote again, so it must
  // not replace the version that is current now. Only a client that still waits follows a redirect.
  const bool is_redirected =
      !update.has_expected_version && !retried_version && current.version != FaceVersion{};
  if (update.derive_reference && write.expected_version > current.version) {
    reply(make_result_response(write.creator, {.status = FaceStatus::kConflict,
                                               .version = current.version,
                                               .error = "expected_version is above the current version"}));
    return;
  }
  // With an earlier version nothing is written: it is a conflict, or waits for the first attempt's
  // acknowledgment.
  if (update.derive_reference) {
    const bool is_earlier = !is_redirected && write.expected_version < current.version;
    write.reference = is_earlier ? current.reference : update.derive_reference(current.reference);
    if (update.no_effect_error && (is_earlier ? had_no_effect : write.reference == current.reference)) {
      write = mark_no_effect(write);
    } else {
      update.no_effect_error.reset();
    }
  }
  if (is_redirected) {
    reply(make_redirect_response(update, current.version));
  } else {
    submit_write(registry, std::move(update), reply);
  }
}

}  // namespace

bool is_valid_identifier(std::string_view text, std::size_t max_bytes) {
  return !text.empty() && text.size() <= max_bytes && std::ranges::all_of(text, [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  });
}

bool parse_flag(const HttpRequest& request, const std::string& name) {
  const auto parameter = request.query_parameters.find(name);
  const std::string value = parameter == request.query_parameters.end() ? "false" : parameter->second;
  if (value != "true" && value != "false") {
    throw RequestError(400, name + " must be true or false");
  }
  return value == "true";
}

std::string get_request_id(const HttpRequest& request, Runtime& runtime) {
  const auto parameter = request.query_parameters.find("request_id");
  if (parameter == request.query_parameters.end()) {
    return fmt::format("{:016x}", runtime.generate_random());
  }
  if (!is_valid_identifier(parameter->second, kMaxRequestIdBytes)) {
    throw RequestError(
        400, fmt::format("request_id must be 1 to {} letters, digits, '-' or '_'", kMaxRequestIdBytes));
  }
  return parameter->second;
}

FaceUpdate parse_face_update(const HttpRequest& request, CreatorId creator, Runtime& runtime) {
  FaceUpdate update{.write = {.creator = creator,
                              .request_id = get_request_id(request, runtime),
                              .allows_stale_conflict = parse_flag(request, "stale_conflict")},
                    .path = fmt::format("/v1/faces/{}", to_integer(creator))};
  update.redirect_parameters["request_id"] = update.write.request_id;
  if (const auto parameter = request.query_parameters.find("expected_version");
      parameter != request.query_parameters.end()) {
    const std::optional<CreatorId> number =
        parse_creator_id(parameter->second);  // The same syntax and range.
    if (!number) {
      throw RequestError(400, "expected_version must be a decimal integer below 2^63");
    }
    update.has_expected_version = true;
    update.write.expected_version = FaceVersion{to_integer(*number)};
  }
  return update;
}

void execute_update(Registry& registry, FaceUpdate update, const HttpReply& reply) {
  if (update.has_expected_version && !update.derive_reference) {
    submit_write(registry, std::move(update), reply);
    return;
  }
  const CreatorId creator = update.write.creator;
  registry.read_face(creator, [&registry, update = std::move(update), reply](const FaceResult& current) {
    try {
      if (current.status == FaceStatus::kOk) {
        continue_update(registry, update, current, reply);
      } else {
        reply(make_result_response(update.write.creator, current));
      }
    } catch (const RequestError& error) {
      reply(error.make_response());
    }
  });
}

nlohmann::ordered_json describe_version(CreatorId creator, FaceVersion version) {
  return {{"creator_id", std::to_string(to_integer(creator))},
          {"version", std::to_string(to_integer(version))}};
}

HttpResponse make_result_response(CreatorId creator, const FaceResult& result) {
  nlohmann::ordered_json body = describe_version(creator, result.version);
  if (result.status == FaceStatus::kOk) {
    return make_json_response(body);
  }
  if (result.status == FaceStatus::kConflict) {
    body["error"] = result.error;
    if (result.may_have_applied) {
      body["may_have_applied"] = true;
    }
    return make_json_response(body, 409);
  }
  return make_error_response(result.status == FaceStatus::kInvalid ? 400 : 503, result.error);
}

}  // namespace privacy_relay::registry
