#include "app/bench/run/cluster_setup.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "app/bench/load.h"
#include "app/bench/run/load_thread.h"
#include "client/api/face_client.h"

namespace privacy_relay::bench {

void register_creators(RunContext& context, const LoadPlan& plan) {
  const TimePoint start_time = context.loop.now();
  FaceClient client(context.loop, get_controller_http_addresses(context.cluster.get_plan().config),
                    context.options.ready_timeout);
  std::uint32_t next_index = 0;
  std::optional<ImportResult> result;
  client.import_faces(
      context.admin_token,
      [&]() -> std::optional<ImportedFace> {
        if (next_index == plan.get_creator_count()) {
          return std::nullopt;
        }
        const std::uint32_t index = next_index++;
        return ImportedFace{get_creator_id(index), get_initial_reference(context.scenario, index)};
      },
      [&result](ImportResult import_result) { result = std::move(import_result); });
  context.loop.run_until([&result] { return result.has_value(); });
  if (!result->error.empty()) {
    throw std::runtime_error("cannot register the creators: " + result->error);
  }
  context.report.record_maximum("setup/registration_s", to_seconds(context.loop.now() - start_time));
}

void wait_for_full_capacity(RunContext& context) {
  const Scenario& scenario = context.scenario;
  const auto has_full_capacity = [&](const std::string& body) {
    const nlohmann::json status = body.empty() ? nlohmann::json() : nlohmann::json::parse(body);
    return !status.is_null() && status.at("is_admitting") == true &&
           status.at("healthy_worker_count") == scenario.worker_count &&
           status.at("ready_relay_count") == scenario.relay_count * context.options.relay.thread_count;
  };
  const TimePoint start_time = context.loop.now();
  while (true) {
    std::vector<std::string> statuses;
    context.fetch_from_all(NodeKind::kController, "/v1/status", 2s,
                           [&statuses](const std::vector<std::string>& bodies) { statuses = bodies; });
    context.loop.run_until([&statuses] { return !statuses.empty(); });
    if (std::any_of(statuses.begin(), statuses.end(), has_full_capacity)) {
      context.report.record_maximum("setup/capacity_wait_s", to_seconds(context.loop.now() - start_time));
      return;
    }
    if (context.loop.now() > start_time + context.options.ready_timeout) {
      throw std::runtime_error(
          fmt::format("the cluster is not at full capacity after {} s; controller status: {}",
                      to_seconds(context.options.ready_timeout), fmt::join(statuses, " ")));
    }
    context.loop.run_until([] { return false; }, 100ms);
  }
}

void connect_to_local_nodes(RunContext& context) {
  constexpr std::size_t kMaxConcurrentCalls = 16;
  std::size_t active_count = 0;
  for (const std::size_t node_id : context.cluster.get_local_node_indexes()) {
    context.loop.run_until([&active_count] { return active_count < kMaxConcurrentCalls; });
    ++active_count;
    context.call_node(node_id, {.target = "/readyz"},
                      [&active_count](const HttpResult& /*result*/) { --active_count; });
  }
  context.loop.run_until([&active_count] { return active_count == 0; });
}

}  // namespace privacy_relay::bench
