#include "controller/api/cells/api_router.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "client/api/cell_routing.h"
#include "content/verify/reference_check.h"
#include "controller/api/admin_routes.h"
#include "controller/api/cells/merged_views.h"
#include "controller/api/override_kinds.h"
#include "controller/registry/face_routes.h"
#include "controller/registry/face_update.h"
#include "foundation/http/api_request.h"
#include "foundation/http/router.h"

namespace privacy_relay::controller {
namespace {

using Json = nlohmann::ordered_json;

// How to find the cell of the node that a request changes.
struct NodeLookup {
  std::string path;        // Of the list.
  std::string collection;  // The array in its body.
  Json fields;             // Of the node's item.
};

std::string get_parameter(const HttpRequest& request, const std::string& name) {
  const auto entry = request.query_parameters.find(name);
  return entry == request.query_parameters.end() ? "" : entry->second;
}

std::optional<NodeLookup> create_node_lookup(const HttpRequest& request) {
  const std::vector<std::string> segments = absl::StrSplit(request.path, '/');
  if (segments.size() != 5 || (request.method != "PUT" && request.method != "DELETE")) {
    return std::nullopt;
  }
  if (segments[2] == "missing-nodes") {
    return NodeLookup{
        "/v1/overview", "missing_nodes", {{"role", segments[3]}, {"name", decode_path_segment(segments[4])}}};
  }
  for (const OverrideResource& resource : kOverrideResources) {
    if (resource.kind == wire::OVERRIDE_CREATOR_BLACK || segments[2] != resource.collection ||
        segments[4] != resource.action) {
      continue;
    }
    const std::string name = decode_path_segment(segments[3]);
    return request.method == "DELETE"
               ? NodeLookup{"/v1/overrides", "overrides", {{"kind", resource.name}, {"target", name}}}
               : NodeLookup{"/v1/" + segments[2], segments[2],
                            Json::object({{segments[2] == "relays" ? "node_name" : "name", name}})};
  }
  return std::nullopt;
}

bool has_item(const CellView& view, const NodeLookup& lookup) {
  return view.error.empty() &&
         std::ranges::any_of(view.body.at(lookup.collection), [&lookup](const Json& item) {
           Json updated_item = item;
           updated_item.update(lookup.fields);
           return updated_item == item;
         });
}

std::optional<std::string> describe_missing_cells(const std::vector<CellView>& views) {
  std::vector<std::string> errors;
  for (const CellView& view : views) {
    if (!view.error.empty()) {
      errors.push_back(fmt::format("cell {} did not answer: {}", to_integer(view.cell), view.error));
    }
  }
  return errors.empty() ? std::nullopt : std::optional(fmt::format("{}", fmt::join(errors, "; ")));
}

}  // namespace

ApiRouter::ApiRouter(EventLoop& loop, HttpServer& server, const CellRouter& router, const Config& config,
                     const Authorizer& authorizer, CellClient& client)
    : loop_(loop),
      server_(server),
      router_(router),
      config_(config),
      authorizer_(authorizer),
      client_(client) {
  server.set_interceptor(std::bind_front(&ApiRouter::route_request, this));
}

ApiRouter::~ApiRouter() {
  server_.set_interceptor(nullptr);
}

// The local routes refuse a request without a valid token, so it causes no work in another cell.
void ApiRouter::route_request(const HttpRequest& request, const HttpReply& reply, const Dispatch& dispatch) {
  const CellId own_cell = router_.get_own_cell();
  const std::string token = request.get_bearer_token();
  const auto permits_action = [&](Action action, CreatorId creator = {}) {
    return !authorizer_.find_denial(token, action, creator);
  };
  if (!request.path.starts_with("/v1/") || request.path.starts_with("/v1/shards")) {
    dispatch(request, reply);
  } else if (const auto creator =
                 find_target_creator(format_target(request.path, request.query_parameters))) {
    const CellId owner = router_.get_owner(*creator);
    const bool is_forwarded =
        owner != own_cell && (permits_action(Action::kFace, *creator) || permits_action(Action::kAdmin));
    send_to_cell(is_forwarded ? owner : own_cell, request, reply, dispatch);
  } else if (request.query_parameters.contains("cell") && permits_action(Action::kAdmin)) {
    const std::optional<CellId> cell = parse_cell_id(get_parameter(request, "cell"));
    if (!cell || !std::ranges::binary_search(router_.get_cell_ids(), *cell)) {
      throw RequestError(400, "the parameter cell must be the ID of a configured cell");
    }
    HttpRequest cell_request = request;
    if (*cell == own_cell) {
      cell_request.query_parameters.erase("cell");
    }
    send_to_cell(*cell, std::move(cell_request), reply, dispatch);
  } else if (router_.get_cell_ids().size() == 1 || request.peer_role == Role::kController ||
             !permits_action(Action::kAdmin)) {
    dispatch(request, reply);
  } else if (request.method == "POST" && request.path == "/v1/faces/import") {
    split_import(request, reply, dispatch);
  } else if (!merge_list(request, reply, dispatch) && !route_node_change(request, reply, dispatch)) {
    dispatch(request, reply);
  }
}

void ApiRouter::send_to_cell(CellId cell, HttpRequest request, HttpReply reply, const Dispatch& dispatch) {
  if (cell != router_.get_own_cell()) {
    client_.forward_request(cell, request, reply);
    return;
  }
  if (router_.get_cell_ids().size() > 1 && !request.path.starts_with("/v1/faces/")) {
    if (const auto entry = request.query_parameters.find("expected_version");
        entry != request.query_parameters.end()) {
      const std::optional<std::string> version = find_cell_version(entry->second, cell);
      if (!version) {
        reply(make_error_response(
            412, fmt::format("expected_version has no entry for cell {}", to_integer(cell))));
        return;
      }
      entry->second = *version;
    }
    if (request.method == "PUT") {
      reply = [reply, cell](const HttpResponse& response) {
        Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
        if (!body.contains("undo_version")) {
          reply(response);
          return;
        }
        body["undo_version"] = format_cell_version(cell, body["undo_version"]);
        reply(make_json_response(body, response.status));
      };
    }
  }
  dispatch(request, reply);
}

void ApiRouter::split_import(const HttpRequest& request, const HttpReply& reply, const Dispatch& dispatch) {
  HttpRequest part = request;
  check_query_parameters(request, {"request_id"});
  part.query_parameters["request_id"] = registry::get_request_id(request, loop_);
  // One invalid face refuses the request before any cell has imported a part.
  const std::vector<FaceWrite> writes = registry::parse_import(
      request.body, "",
      [this](std::string_view reference) { return verify::find_reference_format_error(config_, reference); });
  std::map<CellId, Json> faces;
  for (const FaceWrite& write : writes) {
    faces[router_.get_owner(write.creator)].push_back(
        {{"creator_id", std::to_string(to_integer(write.creator))},
         {"reference_base64", absl::Base64Escape(write.reference)}});
  }
  if (faces.empty()) {
    dispatch(request, reply);
    return;
  }
  struct Progress {
    std::set<CellId> pending_cells;
    std::uint64_t imported_count = 0;
    std::uint64_t skipped_count = 0;
  };
  const auto progress = std::make_shared<Progress>();
  for (const auto& [cell, list] : faces) {
    progress->pending_cells.insert(cell);
  }
  for (const auto& [cell, list] : faces) {
    part.body = Json{{"faces", list}}.dump();
    const auto on_response = [progress, reply, id = cell](const HttpResponse& response) {
      const Json body = Json::parse(response.body, nullptr, /*allow_exceptions=*/false);
      if (response.status != 200 || !body.is_object()) {
        reply(response);
      } else if (progress->pending_cells.erase(id) > 0) {
        progress->imported_count += body.value("imported_count", std::uint64_t{0});
        progress->skipped_count += body.value("skipped_count", std::uint64_t{0});
        if (progress->pending_cells.empty()) {
          reply(make_json_response(
              {{"imported_count", progress->imported_count}, {"skipped_count", progress->skipped_count}}));
        }
      }
    };
    send_to_cell(cell, part, on_response, dispatch);
  }
}

bool ApiRouter::merge_list(const HttpRequest& request, const HttpReply& reply, const Dispatch& dispatch) {
  const std::string collection = request.path.substr(std::string_view("/v1/").size());
  std::function<Json(const std::vector<CellView>&)> merge_views;
  if (request.method != "GET" && request.method != "HEAD") {
    return false;
  }
  if (collection == "workers" || collection == "relays") {
    merge_views = [collection](const auto& views) { return merge_nodes(views, collection); };
  } else if (collection == "streams") {
    merge_views = [page = parse_stream_page(request)](const auto& views) {
      return merge_streams(views, page.limit);
    };
  } else if (collection == "overrides") {
    merge_views = merge_overrides;
  } else if (collection == "overview") {
    merge_views = [cell = router_.get_own_cell(), search = get_parameter(request, "search")](
                      const auto& views) { return merge_overviews(views, cell, search); };
  } else {
    return false;
  }
  // A client that does not know missing_cells must not take a part for the whole. The overview's verdict and
  // findings name those cells.
  const bool accepts_partial = collection == "overview" || get_parameter(request, "partial") == "true";
  client_.fetch_views(request, reply, dispatch, [=](const std::vector<CellView>& views) {
    const std::optional<std::string> error = describe_missing_cells(views);
    reply(error && !accepts_partial
              ? make_error_response(503, *error + "; pass partial=true for the other cells")
              : make_json_response(merge_views(views)));
  });
  return true;
}

bool ApiRouter::route_node_change(const HttpRequest& request, const HttpReply& reply,
                                  const Dispatch& dispatch) {
  const std::optional<NodeLookup> lookup = create_node_lookup(request);
  if (!lookup) {
    return false;
  }
  const HttpRequest list_request{.method = "GET", .path = lookup->path, .headers = request.headers};
  client_.fetch_views(list_request, reply, dispatch, [=, this](const std::vector<CellView>& views) {
    std::vector<std::uint32_t> cells;
    for (const CellView& view : views) {
      if (has_item(view, *lookup)) {
        cells.push_back(to_integer(view.cell));
      }
    }
    const std::optional<std::string> error = describe_missing_cells(views);
    if (cells.size() > 1) {
      reply(make_error_response(409, fmt::format("the cells {} have a node of this name; select one with the "
                                                 "parameter cell, or with --cell",
                                                 fmt::join(cells, ", "))));
    } else if (cells.empty() && error) {
      reply(make_error_response(503, "no cell that answered has this node, and " + *error));
    } else {
      const CellId cell = cells.empty() ? router_.get_own_cell() : CellId{cells.front()};
      HttpRequest cell_request = request;
      if (cell != router_.get_own_cell()) {
        cell_request.query_parameters["cell"] = std::to_string(to_integer(cell));
      }
      send_to_cell(cell, std::move(cell_request), reply, dispatch);
    }
  });
  return true;
}

}  // namespace privacy_relay::controller
