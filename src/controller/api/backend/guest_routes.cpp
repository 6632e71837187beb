#include "controller/api/backend/guest_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "controller/api/backend/guest_list.h"
#include "controller/registry/face_update.h"
#include "foundation/http/api_request.h"

namespace privacy_relay::controller {
namespace {

using Json = nlohmann::ordered_json;

std::chrono::sys_seconds to_wall_seconds(Duration unix_time) {
  return std::chrono::sys_seconds(std::chrono::floor<std::chrono::seconds>(unix_time));
}

FaceReference parse_guest(const std::string& body) {
  std::optional<FaceReference> reference =
      body.size() <= kMaxReferenceBytes ? decode_reference(body) : std::nullopt;
  if (!reference || reference->persons.size() != 1) {
    throw RequestError(400,
                       "the body is not the reference face of one person; send photographs to an enroller");
  }
  return std::move(*reference);
}

struct GuestRoutes {
  void handle_list(const HttpRequest& request, const HttpReply& reply) const {
    const CreatorId creator = authorize_creator(authorizer, request, {Action::kFace});
    check_query_parameters(request, {});
    registry.read_face(creator, [creator, reply, &clock = runtime](const FaceResult& result) {
      if (result.status != FaceStatus::kOk) {
        reply(registry::make_result_response(creator, result));
        return;
      }
      Json body = registry::describe_version(creator, result.version);
      body["guests"] = Json::array();
      for (const RegisteredPerson& guest :
           list_guests(result.reference, to_wall_seconds(clock.get_wall_time()))) {
        body["guests"].push_back(
            {{"guest_id", guest.guest_id},
             {"expires_at", guest.expiry ? Json(format_unix_time(guest.expiry->time_since_epoch())) : Json()},
             {"photograph_count", guest.embeddings.size()}});
      }
      reply(make_json_response(body));
    });
  }

  void handle_addition(const HttpRequest& request, const HttpReply& reply) const {
    registry::FaceUpdate update = parse_update(request);
    check_query_parameters(request, {"expected_version", "request_id", "redirect_on_conflict", "expires_at"});
    FaceReference guest = parse_guest(request.body);
    RegisteredPerson& person = guest.persons[0];
    person.guest_id = request.path_parameters.at("guest");
    person.expiry.reset();
    if (const std::optional<Duration> expiry = parse_time_parameter(request, "expires_at")) {
      person.expiry = to_wall_seconds(*expiry);
      update.write.operation +=
          " " + (update.redirect_parameters["expires_at"] = std::to_string(*expiry / 1s));
    }
    update.derive_reference = [guest, &clock = runtime](const std::string& current) {
      const std::chrono::sys_seconds now = to_wall_seconds(clock.get_wall_time());
      if (guest.persons[0].expiry.value_or(std::chrono::sys_seconds::max()) <= now) {
        throw RequestError(400, fmt::format("expires_at has passed; the time is {}",
                                            format_unix_time(now.time_since_epoch())));
      }
      return add_guest(current, guest, now);
    };
    registry::execute_update(registry, std::move(update), reply);
  }

  // It writes a version even if there is no such guest, which a delayed addition then conflicts with.
  void handle_revocation(const HttpRequest& request, const HttpReply& reply) const {
    registry::FaceUpdate update = parse_update(request);
    check_query_parameters(request, {"expected_version", "request_id", "redirect_on_conflict"});
    const std::string& id = request.path_parameters.at("guest");
    update.no_effect_error.emplace(404, fmt::format("the creator has no guest with the ID {}", id),
                                   "unknown_guest");
    update.derive_reference = [id, &clock = runtime](const std::string& current) {
      return remove_guest(current, id, to_wall_seconds(clock.get_wall_time()));
    };
    registry::execute_update(registry, std::move(update), reply);
  }

  [[nodiscard]] registry::FaceUpdate parse_update(const HttpRequest& request) const {
    const CreatorId creator = authorize_creator(authorizer, request, {Action::kFace});
    const std::string& guest_id = request.path_parameters.at("guest");
    if (!registry::is_valid_identifier(guest_id, kMaxGuestIdBytes)) {
      throw RequestError(
          400, fmt::format("the guest ID must be 1 to {} letters, digits, '-' or '_'", kMaxGuestIdBytes));
    }
    registry::FaceUpdate update = registry::parse_face_update(request, creator, runtime);
    update.path += "/guests/" + guest_id;
    // It omits the embeddings, whose last bits may differ if a retry reaches another enroller.
    update.write.operation = fmt::format("{} guest {}", request.method, guest_id);
    // A client that has named no version must not fail because another guest has changed.
    update.redirects_on_conflict =
        registry::parse_flag(request, "redirect_on_conflict") || !update.has_expected_version;
    update.redirect_parameters["redirect_on_conflict"] = "true";
    return update;
  }

  Runtime& runtime;
  registry::Registry& registry;
  const Authorizer& authorizer;
};

}  // namespace

void add_guest_routes(HttpServer& server, Runtime& runtime, registry::Registry& registry,
                      const Authorizer& authorizer) {
  const GuestRoutes routes{runtime, registry, authorizer};
  const std::string pattern = "/v1/faces/{creator}/guests";
  server.add_deferred_route("GET", pattern, std::bind_front(&GuestRoutes::handle_list, routes));
  server.add_deferred_route("PUT", pattern + "/{guest}",
                            std::bind_front(&GuestRoutes::handle_addition, routes));
  server.add_deferred_route("DELETE", pattern + "/{guest}",
                            std::bind_front(&GuestRoutes::handle_revocation, routes));
}

registry::ReferenceMerge create_guest_merge(const Runtime& runtime) {
  return [&runtime](const std::string& current, const std::string& replacement) {
    return keep_guests(current, replacement, to_wall_seconds(runtime.get_wall_time()));
  };
}

}  // namespace privacy_relay::controller
