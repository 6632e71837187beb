#include "client/api/failover_http_client.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "client/api/cell_routing.h"

namespace privacy_relay {
namespace {

// Applies once every controller has failed.
constexpr Duration kRetryDelay = 100ms;
// Longer than a write that waits for the default lease.
constexpr Duration kAttemptTimeout = 10s;
constexpr int kForbiddenStatus = 403;
constexpr int kMisdirectedStatus = 421;
// For each controller.
constexpr std::size_t kMinConnections = 4;
constexpr std::size_t kMaxConnections = 80;
constexpr Duration kConnectionGrowthPeriod = 25ms;

}  // namespace

std::string describe_http_error(const HttpResult& result) {
  if (!result.error.empty()) {
    return result.error;
  }
  const auto body = nlohmann::json::parse(result.response.body, nullptr, /*allow_exceptions=*/false);
  if (body.contains("error") && body["error"].is_string()) {
    return body["error"];
  }
  return fmt::format("unexpected response with HTTP status {}", result.response.status);
}

FailoverHttpClient::FailoverHttpClient(EventLoop& loop, const std::vector<std::string>& addresses)
    : FailoverHttpClient(loop, std::array{CellAddresses{CellId{kMaxCellCount}, addresses}}) {}

FailoverHttpClient::FailoverHttpClient(EventLoop& loop, std::span<const CellAddresses> cells)
    : loop_(loop), client_(loop, Role::kController), directory_(cells) {
  if (cells.empty() || std::ranges::any_of(cells, [](const auto& cell) { return cell.addresses.empty(); })) {
    throw std::invalid_argument("the list of controller addresses is empty");
  }
  preferred_cell_ = cells.front().id;
  for (const CellAddresses& cell : cells) {
    for (const std::string& address : cell.addresses) {
      const std::size_t index = endpoints_.size();
      cells_[cell.id].endpoint_indexes.push_back(index);
      endpoints_.push_back(
          {.address = address,
           .cell = cell.id,
           .connection_limit = kMinConnections,
           .growth_timer = loop.create_timer([this, index] { send_queued_attempts(index); })});
    }
  }
}

void FailoverHttpClient::send(HttpCall call, Duration hedge_delay, TimePoint deadline,
                              std::function<void(HttpResult)> on_result) {
  const std::uint64_t id = ++last_id_;
  const std::optional<CreatorId> creator =
      cells_.size() > 1 ? find_target_creator(call.target) : std::nullopt;
  const CellId cell = creator ? directory_.get_cell(*creator) : preferred_cell_;
  PendingCall& pending = calls_[id] = {.call = std::move(call),
                                       .hedge_delay = hedge_delay,
                                       .deadline = deadline,
                                       .on_result = std::move(on_result),
                                       .creator = creator,
                                       .cell = cell,
                                       .first_position = cells_.at(cell).preferred_position,
                                       .timer = loop_.create_timer([this, id] { queue_attempt(id); })};
  pending.call.timeout = kAttemptTimeout;
  pending.timer->arm_at(loop_.now());
}

void FailoverHttpClient::queue_attempt(std::uint64_t id) {
  PendingCall& pending = calls_.at(id);
  const TimePoint now = loop_.now();
  if (now >= pending.deadline) {
    finish_call(id, {.error = "timed out: " + pending.last_error});
    return;
  }
  pending.timer->arm_at(std::min(now + pending.hedge_delay, pending.deadline));
  const std::vector<std::size_t>& indexes = cells_.at(pending.cell).endpoint_indexes;
  for (std::size_t count = 0; count <= indexes.size(); ++count) {
    const std::size_t step = pending.next_position++ % (indexes.size() + 1);
    const std::optional<std::size_t> index = step < indexes.size()
                                                 ? indexes[(pending.first_position + step) % indexes.size()]
                                                 : select_other_cell_endpoint(pending);
    if (index && pending.attempted_indices.insert(*index).second) {
      endpoints_[*index].queued_ids.insert(id);
      send_queued_attempts(*index);
      return;
    }
  }
}

std::optional<std::size_t> FailoverHttpClient::select_other_cell_endpoint(const PendingCall& pending) {
  std::set<CellId> attempted_cells = {pending.cell};
  for (const std::size_t index : pending.attempted_indices) {
    attempted_cells.insert(endpoints_[index].cell);
  }
  std::vector<std::size_t> candidates;
  for (std::size_t index = 0; index < endpoints_.size(); ++index) {
    if (!attempted_cells.contains(endpoints_[index].cell)) {
      candidates.push_back(index);
    }
  }
  return candidates.empty() ? std::nullopt
                            : std::optional(candidates[loop_.generate_random() % candidates.size()]);
}

void FailoverHttpClient::record_answer(const PendingCall& pending, std::size_t controller_index,
                                       const HttpResponse& response) {
  preferred_cell_ = endpoints_[controller_index].cell;
  Cell& cell = cells_.at(preferred_cell_);
  cell.preferred_position = controller_index - cell.endpoint_indexes.front();
  const auto header = response.headers.find(kCellHeader);
  const CellId owner = header == response.headers.end()
                           ? preferred_cell_
                           : parse_cell_id(header->second).value_or(preferred_cell_);
  if (pending.creator && cells_.contains(owner)) {
    directory_.set_cell(*pending.creator, owner);
  }
}

void FailoverHttpClient::send_queued_attempts(std::size_t controller_index) {
  Endpoint& endpoint = endpoints_[controller_index];
  while (!endpoint.queued_ids.empty() && endpoint.in_flight_count < kMaxConnections) {
    if (endpoint.in_flight_count >= endpoint.connection_limit) {
      if (loop_.now() < endpoint.next_growth_time) {
        endpoint.growth_timer->arm_at(endpoint.next_growth_time);
        return;
      }
      ++endpoint.connection_limit;
      endpoint.next_growth_time = loop_.now() + kConnectionGrowthPeriod;
    }
    const std::uint64_t id = endpoint.queued_ids.extract(endpoint.queued_ids.begin()).value();
    HttpCall call = calls_.at(id).call;
    call.address = endpoint.address;
    ++calls_.at(id).attempt_count;
    ++endpoint.in_flight_count;
    client_.send(std::move(call), [this, id, controller_index](HttpResult result) {
      on_attempt_result(id, controller_index, std::move(result));
      send_queued_attempts(controller_index);
    });
  }
}

void FailoverHttpClient::on_attempt_result(std::uint64_t id, std::size_t controller_index,
                                           HttpResult result) {
  Endpoint& endpoint = endpoints_[controller_index];
  --endpoint.in_flight_count;
  if (!result.error.empty()) {
    endpoint.connection_limit = std::max(kMinConnections, endpoint.connection_limit - 1);
  }
  const auto position = calls_.find(id);
  if (position == calls_.end()) {
    return;
  }
  PendingCall& pending = position->second;
  result.has_other_attempts = pending.attempt_count > 1;
  // The token may have expired after another attempt was accepted.
  const bool is_undecided =
      result.response.status == kForbiddenStatus && result.has_other_attempts && pending.call.method != "GET";
  bool needs_majority = false;
  if (result.error.empty() && result.response.status == majority_status_) {
    pending.refusing_indices.insert(controller_index);
    const std::vector<std::size_t>& indexes = cells_.at(endpoint.cell).endpoint_indexes;
    needs_majority =
        2 * std::ranges::count_if(
                indexes, [&](std::size_t index) { return pending.refusing_indices.contains(index); }) <=
        std::ssize(indexes);
  }
  if (result.error.empty() && result.response.status < 500 && result.response.status != kMisdirectedStatus &&
      !is_undecided && !needs_majority) {
    record_answer(pending, controller_index, result.response);
    finish_call(id, std::move(result));
    return;
  }
  pending.attempted_indices.erase(controller_index);
  pending.last_error = fmt::format("{}: {}", endpoint.address, describe_http_error(result));
  if (is_undecided && pending.attempted_indices.empty()) {
    finish_call(id, {.error = "a retry was refused: " + pending.last_error});
    return;
  }
  const std::size_t round_size =
      cells_.at(pending.cell).endpoint_indexes.size() + (cells_.size() > 1 ? 1 : 0);
  const Duration delay = ++pending.failure_count < round_size ? Duration{} : kRetryDelay;
  pending.timer->arm_at(std::min(loop_.now() + delay, pending.deadline));
}

// Attempts in flight are not cancelled, because that would close their connections.
void FailoverHttpClient::finish_call(std::uint64_t id, HttpResult result) {
  const auto node = calls_.extract(id);
  for (Endpoint& endpoint : endpoints_) {
    endpoint.queued_ids.erase(id);
  }
  node.mapped().on_result(std::move(result));
}

}  // namespace privacy_relay
