#include "controller/frontend/cell_router.h"

#include <fmt/format.h>

#include "controller/admission/placement_errors.h"

namespace privacy_relay::controller {
namespace {

// The client has tried the other controllers by then, and repeats its request.
constexpr Duration kForwardTimeout = 3s;
constexpr Duration kCleanupPeriod = 250ms;
// For each cell, so that a failed one does not use up the others' share.
constexpr std::size_t kMaxForwardedCount = 1024;
// After a timeout, until the cell answers again. The retries of each request take this thread's time.
constexpr std::size_t kMaxUnavailableCount = 16;

void refuse_request(const ClientRequest& request, const wire::Error& error,
                    const CellAddresses* redirect = nullptr) {
  wire::PlacementResponse response = make_refusal(error);
  response.set_request_id(request.get_request_id());
  if (redirect != nullptr) {
    response.mutable_redirect()->set_cell_id(to_integer(redirect->id));
    response.mutable_redirect()->mutable_controller_addresses()->Add(redirect->addresses.begin(),
                                                                     redirect->addresses.end());
  }
  request.respond(response);
}

}  // namespace

CellRouter::CellRouter(Runtime& runtime, const Config& config,
                       std::function<const ShardMap*()> find_shard_map, const Metrics& metrics)
    : runtime_(runtime),
      own_cell_(config.cell),
      find_shard_map_(std::move(find_shard_map)),
      redirect_counter_(add_routing_counter(metrics, "redirect")),
      forward_counter_(add_routing_counter(metrics, "forward")) {
  set_cells(config);
}

void CellRouter::set_cells(const Config& config) {
  cell_ids_ = config.get_cell_ids();
  addresses_ = config.get_cell_addresses();
  http_addresses_ = config.get_cell_http_addresses();
}

CellId CellRouter::get_owner(CreatorId creator) const {
  const ShardMap* map = find_shard_map_();
  return map != nullptr ? map->get_owner(creator).cell : get_default_cell(get_shard(creator), cell_ids_);
}

bool CellRouter::route_request(const ClientRequest& request) {
  const CreatorId creator = request.get_creator();
  const CellId owner = get_owner(creator);
  if (owner == own_cell_) {
    return false;
  }
  if (request.client) {
    --request.client->queued_count;
  }
  const auto cell = std::ranges::find(addresses_, owner, &CellAddresses::id);
  if (cell == addresses_.end()) {
    refuse_request(request, make_unavailable_error(describe_unknown_cell(owner)));
  } else if (std::visit([](const auto& proto) { return proto.accepts_redirect(); }, request.message)) {
    redirect_counter_.Increment();
    refuse_request(request,
                   make_error(wire::WRONG_CELL, fmt::format("creator {} belongs to cell {}",
                                                            to_integer(creator), to_integer(owner))),
                   &*cell);
  } else {
    forward_request(request, creator, *cell);
  }
  return true;
}

void CellRouter::forward_request(const ClientRequest& request, CreatorId creator, const CellAddresses& cell) {
  // The leader recognizes a repeated admission by its ID. Clients may reuse the IDs of other requests.
  const std::uint64_t id = request.get_type() == MessageType::kAdmitRequest ? request.get_request_id()
                                                                            : runtime_.generate_random();
  if (const auto entry = requests_.find(id);
      entry != requests_.end() && entry->second.request.get_creator() == creator) {
    entry->second.request = request;
    return;
  }
  CellState& state = cell_states_[cell.id];
  if (requests_.contains(id) ||
      state.request_count >= (state.is_unavailable ? kMaxUnavailableCount : kMaxForwardedCount)) {
    refuse_request(request, make_unavailable_error(fmt::format("too many requests are waiting for cell {}",
                                                               to_integer(cell.id))));
    return;
  }
  if (!session_) {
    session_.emplace(runtime_, addresses_);
    cleanup_timer_.emplace(runtime_, kCleanupPeriod, [this] { remove_abandoned_requests(); });
  }
  forward_counter_.Increment();
  ++state.request_count;
  session_->set_owner(creator, cell);
  const auto on_response = [this, id, &state](wire::PlacementResponse response) {
    state.is_unavailable = response.error().code() == wire::UNAVAILABLE;
    const ClientRequest& waiting_request = requests_.at(id).request;
    response.set_request_id(waiting_request.get_request_id());
    waiting_request.respond(response);
    remove_request(id);
  };
  const auto send_message = [&]<typename Request>(Request message) {
    message.set_request_id(id);
    message.set_creator_id(to_integer(creator));
    if constexpr (std::is_same_v<Request, wire::LocateRequest>) {
      // The subscriber's wait goes on, and a stream may start and end within it.
      const auto update_wait = [this, wait_ms = message.wait_ms(),
                                arrival_time = request.arrival_time](Request& attempt) {
        attempt.set_wait_ms(wait_ms == 0 ? 0 : wait_ms + (runtime_.now() - arrival_time) / 1ms);
      };
      return session_->forward_request(request.get_type(), message,
                                       kForwardTimeout + message.watch_ms() * 1ms, on_response, update_wait);
    } else {
      return session_->forward_request(request.get_type(), message, kForwardTimeout, on_response);
    }
  };
  requests_[id] = {request, cell.id, std::visit(send_message, request.message)};
}

void CellRouter::remove_request(std::uint64_t request_id) {
  --cell_states_[requests_.extract(request_id).mapped().cell].request_count;
}

void CellRouter::remove_abandoned_requests() {
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    const auto& [id, forwarded] = *entry++;
    // A ResumeRequest may report an end, which is of use without its client.
    if (forwarded.request.client && forwarded.request.client->is_closed &&
        forwarded.request.get_type() != MessageType::kResumeRequest) {
      remove_request(id);
    }
  }
}

prometheus::Counter& add_routing_counter(const Metrics& metrics, const std::string& action) {
  return metrics.add_counter("cell_routed_requests_total", "Requests for the creators of other cells.",
                             {{"action", action}});
}

std::string describe_unknown_cell(CellId owner) {
  return fmt::format("this controller's configuration lacks cell {}; add its [[cells]] entry and send SIGHUP",
                     to_integer(owner));
}

}  // namespace privacy_relay::controller
