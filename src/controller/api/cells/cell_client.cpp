#include "controller/api/cells/cell_client.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "client/api/cell_routing.h"
#include "foundation/http/api_request.h"

namespace privacy_relay::controller {
namespace {

// Longer than a write that waits for the default lease.
constexpr Duration kForwardTimeout = 15s;
// Later requests go to the cell's next controller.
constexpr Duration kMaxSilence = 1s;
constexpr std::size_t kMaxPendingCount = 256;
// An outdated hint names an earlier owner, which names the next.
constexpr int kMaxHopCount = 3;
constexpr const char* kHopHeader = "privacy-relay-hops";
constexpr Duration kViewHedgeDelay = 400ms;
// The status page waits for 2.5 s.
constexpr Duration kViewTimeout = 2s;
constexpr int kMisdirectedStatus = 421;

}  // namespace

CellClient::CellClient(EventLoop& loop, const CellRouter& router, std::size_t controller_index,
                       const Metrics& metrics)
    : loop_(loop),
      router_(router),
      controller_index_(controller_index),
      forward_counter_(add_routing_counter(metrics, "forward_http")),
      client_(loop, Role::kController) {}

void CellClient::forward_request(CellId cell, const HttpRequest& request, const HttpReply& reply) {
  const auto target = std::ranges::find(router_.get_http_addresses(), cell, &CellAddresses::id);
  if (target == router_.get_http_addresses().end()) {
    reply(make_error_response(503, describe_unknown_cell(cell)));
    return;
  }
  int hop_count = 0;
  if (const auto header = request.headers.find(kHopHeader);
      header != request.headers.end() &&
      (!absl::SimpleAtoi(header->second, &hop_count) || hop_count < 0 || hop_count >= kMaxHopCount)) {
    reply(make_error_response(503, "the creator's shard is moving between cells; retry"));
    return;
  }
  Cell& state = cells_[cell];
  std::size_t& pending_count =
      request.path.starts_with("/v1/faces/") ? state.face_request_count : state.other_request_count;
  if (pending_count >= kMaxPendingCount) {
    reply(make_error_response(
        503, fmt::format("{} requests are waiting for cell {}; retry", pending_count, to_integer(cell))));
    return;
  }
  const TimePoint now = loop_.now();
  if (now - state.unanswered_since.value_or(now) > kMaxSilence) {
    ++state.controller_offset;
    state.unanswered_since.reset();
  }
  state.unanswered_since = state.unanswered_since.value_or(now);
  HttpCall call{
      .method = request.method == "HEAD" ? "GET" : request.method,
      .address = target->addresses[(controller_index_ + state.controller_offset) % target->addresses.size()],
      .target = format_target(request.path, request.query_parameters),
      .body = request.body,
      .bearer_token = request.get_bearer_token(),
      .headers = {{kHopHeader, std::to_string(hop_count + 1)}},
      .timeout = kForwardTimeout};
  // The owner refuses a conditional header, and must not execute the request without it.
  for (const char* name : {"content-type", "if-match", "if-none-match", "if-unmodified-since"}) {
    if (const auto header = request.headers.find(name); header != request.headers.end()) {
      call.headers.insert(*header);
    }
  }
  ++pending_count;
  forward_counter_.Increment();
  client_.send(std::move(call), [&state, &pending_count, cell, reply,
                                 offset = state.controller_offset](HttpResult result) {
    --pending_count;
    if (offset == state.controller_offset) {
      state.unanswered_since.reset();
      state.controller_offset += result.response.status == 0 || result.response.status >= 500 ||
                                         result.response.status == kMisdirectedStatus
                                     ? 1
                                     : 0;
    }
    if (!result.error.empty()) {
      reply(make_error_response(
          503, fmt::format("cell {} did not answer, and may have executed the request: {}", to_integer(cell),
                           result.error)));
      return;
    }
    // The server writes these itself.
    for (const char* name : {"content-length", "content-type", "connection", "date", "transfer-encoding"}) {
      result.response.headers.erase(name);
    }
    result.response.headers.try_emplace(kCellHeader, std::to_string(to_integer(cell)));
    reply(result.response);
  });
}

void CellClient::fetch_views(const HttpRequest& request, const HttpReply& reply,
                             const HttpServer::DeferredHandler& dispatch,
                             std::function<void(const std::vector<CellView>&)> on_views) {
  struct Progress {
    std::vector<CellView> views;
    std::size_t pending_count = 0;
    std::function<void(const std::vector<CellView>&)> on_views;
  };
  const std::vector<CellAddresses>& cells = router_.get_http_addresses();
  const auto progress = std::make_shared<Progress>(
      Progress{std::vector<CellView>(cells.size()), cells.size(), std::move(on_views)});
  for (std::size_t index = 0; index < cells.size(); ++index) {
    const CellAddresses& cell = cells[index];
    const auto on_result = [progress, index, reply, id = cell.id](const HttpResult& result) {
      CellView& view = progress->views[index];
      view.cell = id;
      view.body = nlohmann::ordered_json::parse(result.response.body, nullptr, /*allow_exceptions=*/false);
      if (result.response.status != 200 || !view.body.is_object()) {
        view.error = describe_http_error(result);
      }
      try {
        if (--progress->pending_count == 0) {
          progress->on_views(progress->views);
        }
      } catch (const nlohmann::json::exception& error) {
        // A cell of another release must not stop this controller.
        reply(make_error_response(503, fmt::format("a cell's answer is invalid: {}", error.what())));
      }
    };
    if (cell.id != router_.get_own_cell()) {
      fetch_view(cell, request, on_result);
      continue;
    }
    dispatch(request, [this, cell, request, on_result](const HttpResponse& response) {
      if (response.status == kMisdirectedStatus) {
        fetch_view(cell, request, on_result);
      } else {
        on_result({.response = response});
      }
    });
  }
}

void CellClient::fetch_view(const CellAddresses& cell, HttpRequest request,
                            std::function<void(HttpResult)> on_result) {
  request.query_parameters["cell"] = std::to_string(to_integer(cell.id));
  view_clients_.try_emplace(cell.addresses, loop_, cell.addresses)
      .first->second.send({.target = format_target(request.path, request.query_parameters),
                           .bearer_token = request.get_bearer_token()},
                          kViewHedgeDelay, loop_.now() + kViewTimeout, std::move(on_result));
}

}  // namespace privacy_relay::controller
