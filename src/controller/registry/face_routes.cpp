#include "controller/registry/face_routes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "foundation/http/api_request.h"
#include "foundation/security/tokens.h"

namespace privacy_relay::registry {
namespace {

constexpr std::size_t kMaxUnusedBodyBytes = 4096;
using json = nlohmann::ordered_json;

constexpr const char* kFacePattern = "/v1/faces/{creator}";

std::string check_reference(std::string reference, const ReferenceCheck& find_format_error) {
  const std::optional<std::string> size_error = find_reference_error(reference);
  if (const std::optional<std::string> error = size_error ? size_error : find_format_error(reference)) {
    throw RequestError(400, *error);
  }
  return reference;
}

std::optional<FaceVersion> parse_expected_version(const HttpRequest& request) {
  const auto parameter = request.query_parameters.find("expected_version");
  if (parameter == request.query_parameters.end()) {
    return std::nullopt;
  }
  const std::optional<CreatorId> number = parse_creator_id(parameter->second);  // The same syntax and range.
  if (!number) {
    throw RequestError(400, "expected_version must be a decimal integer below 2^63");
  }
  return FaceVersion{to_integer(*number)};
}

bool parse_stale_conflict(const HttpRequest& request) {
  const auto parameter = request.query_parameters.find("stale_conflict");
  if (parameter != request.query_parameters.end() && parameter->second != "true" &&
      parameter->second != "false") {
    throw RequestError(400, "stale_conflict must be true or false");
  }
  return parameter != request.query_parameters.end() && parameter->second == "true";
}

std::vector<FaceWrite> parse_import(const std::string& body, const std::string& request_id,
                                    const ReferenceCheck& find_format_error) {
  const auto document = nlohmann::json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object() || !document.contains("faces") || !document["faces"].is_array()) {
    throw RequestError(400, "the body must be a JSON object with the array 'faces'");
  }
  std::vector<FaceWrite> writes;
  for (const nlohmann::json& face : document["faces"]) {
    try {
      std::string reference;
      if (!absl::Base64Unescape(face.at("reference_base64").get_ref<const std::string&>(), &reference)) {
        throw RequestError(400, "reference_base64 is not base64");
      }
      writes.push_back({.creator = parse_creator(face.at("creator_id").get_ref<const std::string&>()),
                        .reference = check_reference(std::move(reference), find_format_error),
                        .request_id = request_id,
                        .is_probably_new = true});
    } catch (const json::exception&) {
      throw RequestError(
          400, fmt::format("faces[{}] must have the strings creator_id and reference_base64", writes.size()));
    } catch (const RequestError& error) {
      throw RequestError(400, fmt::format("faces[{}]: {}", writes.size(), error.what()));
    }
  }
  return writes;
}

json describe_version(CreatorId creator, FaceVersion version) {
  return {{"creator_id", std::to_string(to_integer(creator))},
          {"version", std::to_string(to_integer(version))}};
}

HttpResponse make_result_response(CreatorId creator, const FaceResult& result) {
  json body = describe_version(creator, result.version);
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

HttpResponse make_read_response(CreatorId creator, const FaceResult& result) {
  if (result.status != FaceStatus::kOk) {
    return make_result_response(creator, result);
  }
  json body = describe_version(creator, result.version);
  if (result.reference.empty()) {
    body["error"] = fmt::format("creator {} has no registered face", to_integer(creator));
    return make_json_response(body, 404);
  }
  body["reference_base64"] = absl::Base64Escape(result.reference);
  return make_json_response(body);
}

HttpResponse make_redirect_response(const FaceWrite& write, FaceVersion version) {
  const std::string location = fmt::format("/v1/faces/{}?expected_version={}&request_id={}",
                                           to_integer(write.creator), to_integer(version), write.request_id);
  json body = describe_version(write.creator, version);
  body["error"] = fmt::format("nothing was written; repeat the request at {} (curl: --location)", location);
  HttpResponse response = make_json_response(body, 307);
  response.headers["location"] = location;
  return response;
}

class FaceRoutes {
 public:
  FaceRoutes(Runtime& runtime, Registry& registry, const Authorizer& authorizer,
             ReferenceCheck find_format_error)
      : runtime_(runtime),
        registry_(registry),
        authorizer_(authorizer),
        find_format_error_(std::move(find_format_error)) {}

  void handle_read(const HttpRequest& request, const HttpReply& reply) const {
    const CreatorId creator = authorize_creator(request);
    check_query_parameters(request, {});
    registry_.read_face(
        creator, [creator, reply](const FaceResult& result) { reply(make_read_response(creator, result)); });
  }

  void handle_write(const HttpRequest& request, const HttpReply& reply) const {
    const CreatorId creator = authorize_creator(request);
    check_query_parameters(request, {"expected_version", "request_id", "stale_conflict"});
    const std::optional<FaceVersion> expected_version = parse_expected_version(request);
    FaceWrite write{
        .creator = creator,
        .reference = request.method == "PUT" ? check_reference(request.body, find_format_error_) : "",
        .expected_version = expected_version.value_or(FaceVersion{}),
        .request_id = get_request_id(request),
        .allows_stale_conflict = parse_stale_conflict(request)};
    if (expected_version) {
      execute_write(registry_, std::move(write), reply);
      return;
    }
    // This request may have waited in a paused controller while its client gave up and wrote again, so it
    // must not replace the version that is current now. Only a client that still waits follows a redirect.
    registry_.read_face(creator, [&registry = registry_, write, reply](const FaceResult& current) mutable {
      if (current.status != FaceStatus::kOk) {
        reply(make_result_response(write.creator, current));
      } else if (current.version == FaceVersion{}) {
        execute_write(registry, write, reply);
      } else if (const std::optional<FaceVersion> version =
                     find_retried_version(write, current.recent_writes)) {
        // It writes nothing, and waits for the acknowledgment of the first attempt.
        write.expected_version = *version;
        execute_write(registry, write, reply);
      } else {
        reply(make_redirect_response(write, current.version));
      }
    });
  }

  void handle_import(const HttpRequest& request, const HttpReply& reply) const {
    authorize_request(authorizer_, request, {Action::kAdmin}, CreatorId{});
    check_query_parameters(request, {"request_id"});
    std::vector<FaceWrite> writes = parse_import(request.body, get_request_id(request), find_format_error_);
    const auto progress = std::make_shared<ImportProgress>(ImportProgress{reply, writes.size()});
    progress->reply_if_complete();
    std::set<CreatorId> creators;
    for (FaceWrite& write : writes) {
      if (!creators.insert(write.creator).second) {
        progress->add_result({.status = FaceStatus::kConflict});
        continue;
      }
      registry_.write_face(std::move(write),
                           [progress](const FaceResult& result) { progress->add_result(result); });
    }
  }

 private:
  struct ImportProgress {
    HttpReply reply;
    std::size_t face_count = 0;
    std::size_t imported_count = 0;
    std::size_t skipped_count = 0;

    void add_result(const FaceResult& result) {
      if (result.status == FaceStatus::kOk || result.status == FaceStatus::kConflict) {
        ++(result.status == FaceStatus::kOk ? imported_count : skipped_count);
        reply_if_complete();
      } else {
        reply(make_error_response(503, result.error));
      }
    }

    void reply_if_complete() const {
      if (imported_count + skipped_count == face_count) {
        reply(make_json_response({{"imported_count", imported_count}, {"skipped_count", skipped_count}}));
      }
    }
  };

  static void execute_write(Registry& registry, FaceWrite write, const HttpReply& reply) {
    const CreatorId creator = write.creator;
    registry.write_face(std::move(write), [creator, reply](const FaceResult& result) {
      reply(make_result_response(creator, result));
    });
  }

  [[nodiscard]] CreatorId authorize_creator(const HttpRequest& request) const {
    const CreatorId creator = privacy_relay::authorize_creator(authorizer_, request, {Action::kFace});
    // It would count toward the route's limit of waiting requests, which all creators share.
    if (request.method != "PUT" && request.body.size() > kMaxUnusedBodyBytes) {
      throw RequestError(413, fmt::format("the unused body has {} bytes, expected at most {}",
                                          request.body.size(), kMaxUnusedBodyBytes));
    }
    return creator;
  }

  // The ID is copied into a Location header, so it is restricted to characters that need no escaping.
  [[nodiscard]] std::string get_request_id(const HttpRequest& request) const {
    const auto parameter = request.query_parameters.find("request_id");
    if (parameter == request.query_parameters.end()) {
      return fmt::format("{:016x}", runtime_.generate_random());
    }
    const std::string& id = parameter->second;
    const auto is_allowed = [](char character) {
      return absl::ascii_isalnum(character) || character == '-' || character == '_';
    };
    if (id.empty() || id.size() > kMaxRequestIdBytes || !std::ranges::all_of(id, is_allowed)) {
      throw RequestError(
          400, fmt::format("request_id must be 1 to {} letters, digits, '-' or '_'", kMaxRequestIdBytes));
    }
    return id;
  }

  Runtime& runtime_;
  Registry& registry_;
  const Authorizer& authorizer_;
  ReferenceCheck find_format_error_;
};

}  // namespace

void add_face_routes(HttpServer& server, Runtime& runtime, Registry& registry, const Authorizer& authorizer,
                     const ReferenceCheck& find_format_error) {
  const FaceRoutes routes(runtime, registry, authorizer, find_format_error);
  const auto add_route = [&](const char* method, const char* pattern, auto handler) {
    server.add_deferred_route(method, pattern, std::bind_front(handler, routes));
  };
  add_route("POST", "/v1/faces/import", &FaceRoutes::handle_import);
  add_route("GET", kFacePattern, &FaceRoutes::handle_read);
  add_route("PUT", kFacePattern, &FaceRoutes::handle_write);
  add_route("DELETE", kFacePattern, &FaceRoutes::handle_write);
}

}  // namespace privacy_relay::registry
