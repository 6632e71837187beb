#include "controller/registry/face_routes.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <set>

#include "controller/registry/face_update.h"
#include "foundation/http/api_request.h"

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

class FaceRoutes {
 public:
  FaceRoutes(Runtime& runtime, Registry& registry, const Authorizer& authorizer,
             ReferenceCheck find_format_error, ReferenceMerge merge_references)
      : runtime_(runtime),
        registry_(registry),
        authorizer_(authorizer),
        find_format_error_(std::move(find_format_error)),
        merge_references_(std::move(merge_references)) {}

  void handle_read(const HttpRequest& request, const HttpReply& reply) const {
    const CreatorId creator = authorize_creator(request);
    check_query_parameters(request, {});
    registry_.read_face(
        creator, [creator, reply](const FaceResult& result) { reply(make_read_response(creator, result)); });
  }

  void handle_write(const HttpRequest& request, const HttpReply& reply) const {
    const CreatorId creator = authorize_creator(request);
    check_query_parameters(request, {"expected_version", "request_id", "stale_conflict"});
    FaceUpdate update = parse_face_update(request, creator, runtime_);
    if (request.method == "PUT") {
      update.write.reference = check_reference(request.body, find_format_error_);
    }
    if (request.method == "PUT" && merge_references_) {
      update.write.operation = request.body;
      update.derive_reference = [merge = merge_references_, replacement = request.body](
                                    const std::string& current) { return merge(current, replacement); };
    }
    execute_update(registry_, std::move(update), reply);
  }

  void handle_import(const HttpRequest& request, const HttpReply& reply) const {
    authorize_request(authorizer_, request, {Action::kAdmin}, CreatorId{});
    check_query_parameters(request, {"request_id"});
    std::vector<FaceWrite> writes =
        parse_import(request.body, get_request_id(request, runtime_), find_format_error_);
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

  [[nodiscard]] CreatorId authorize_creator(const HttpRequest& request) const {
    const CreatorId creator = privacy_relay::authorize_creator(authorizer_, request, {Action::kFace});
    // It would count toward the route's limit of waiting requests, which all creators share.
    if (request.method != "PUT" && request.body.size() > kMaxUnusedBodyBytes) {
      throw RequestError(413, fmt::format("the unused body has {} bytes, expected at most {}",
                                          request.body.size(), kMaxUnusedBodyBytes));
    }
    return creator;
  }

  Runtime& runtime_;
  Registry& registry_;
  const Authorizer& authorizer_;
  ReferenceCheck find_format_error_;
  ReferenceMerge merge_references_;
};

}  // namespace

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

void add_face_routes(HttpServer& server, Runtime& runtime, Registry& registry, const Authorizer& authorizer,
                     const ReferenceCheck& find_format_error, const ReferenceMerge& merge_references) {
  const FaceRoutes routes(runtime, registry, authorizer, find_format_error, merge_references);
  const auto add_route = [&](const char* method, const char* pattern, auto handler) {
    server.add_deferred_route(method, pattern, std::bind_front(handler, routes));
  };
  add_route("POST", "/v1/faces/import", &FaceRoutes::handle_import);
  add_route("GET", kFacePattern, &FaceRoutes::handle_read);
  add_route("PUT", kFacePattern, &FaceRoutes::handle_write);
  add_route("DELETE", kFacePattern, &FaceRoutes::handle_write);
}

}  // namespace privacy_relay::registry
