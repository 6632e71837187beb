#include "app/bench/run/run_context.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "foundation/security/keys.h"

namespace privacy_relay::bench {
namespace {

constexpr std::size_t kNodesPerClient = 64;

}  // namespace

RunContext::RunContext(const Scenario& run_scenario, const RunOptions& run_options)
    : scenario(run_scenario),
      options(run_options),
      cluster(plan_scenario_cluster(scenario, options), options.host_index),
      tokens(cluster.get_plan().config.key_directory),
      admin_token(tokens.issue_token(Action::kAdmin, std::nullopt, kTokenLifetime)),
      loop(cluster.get_plan().config.key_directory, Role::kAdmin),
      start_time(loop.now()) {}

std::size_t RunContext::get_node_id(NodeKind kind, std::uint32_t node_index) const {
  const std::vector<NodePlan>& nodes = cluster.get_plan().nodes;
  const auto first_node = std::ranges::find(nodes, *parse_role(get_name(kind)), &NodePlan::role);
  return static_cast<std::size_t>(first_node - nodes.begin()) + node_index;
}

void RunContext::schedule_task(Duration time, std::function<void()> task) {
  const std::uint64_t task_id = next_task_id_++;
  task_timers_[task_id] = loop.create_timer([this, task_id, task = std::move(task)] {
    task();
    task_timers_.erase(std::uint64_t{task_id});
  });
  task_timers_[task_id]->arm_at(start_time + time);
}

void RunContext::call_node(std::size_t node_id, HttpCall call, std::function<void(HttpResult)> on_result) {
  const NodePlan& node = get_node(node_id);
  call.address = node.http_address;
  if (node.role == Role::kController) {
    call.bearer_token = admin_token;
  }
  ++active_call_count_;
  clients_.try_emplace({node.role, node_id / kNodesPerClient}, loop, node.role)
      .first->second.send(std::move(call), [this, on_result = std::move(on_result)](HttpResult result) {
        --active_call_count_;
        on_result(std::move(result));
      });
}

void RunContext::post_debug_request(std::size_t node_id, const std::string& target, const std::string& body,
                                    std::function<void()> on_success) {
  call_node(
      node_id, {.method = "POST", .target = target, .body = body},
      [this, node_id, target, on_success = std::move(on_success)](const HttpResult& result) {
        if (result.response.status / 100 == 2) {
          on_success();
        } else {
          report.failures.push_back(fmt::format("POST {} to {} failed: {}{}", target, get_node(node_id).name,
                                                result.error, result.response.body));
        }
      });
}

void RunContext::fetch_json(std::size_t node_id, const std::string& target, Duration timeout,
                            JsonCallback on_json) {
  call_node(node_id, {.target = target, .timeout = timeout},
            [on_json = std::move(on_json)](const HttpResult& result) {
              on_json(result.response.status == 200 ? nlohmann::json::parse(result.response.body)
                                                    : nlohmann::json());
            });
}

void RunContext::fetch_from_all(NodeKind kind, const std::string& target, Duration timeout,
                                BodiesCallback on_bodies) {
  struct Responses {
    std::vector<std::string> bodies;
    std::uint32_t remaining_count;
    BodiesCallback on_complete;
  };
  const std::uint32_t node_count = scenario.get_node_count(kind);
  const auto responses = std::make_shared<Responses>(
      Responses{std::vector<std::string>(node_count), node_count, std::move(on_bodies)});
  for (std::uint32_t node_index = 0; node_index < node_count; ++node_index) {
    call_node(get_node_id(kind, node_index), {.target = target, .timeout = timeout},
              [responses, node_index](HttpResult result) {
                if (result.response.status == 200) {
                  responses->bodies[node_index] = std::move(result.response.body);
                }
                if (--responses->remaining_count == 0) {
                  responses->on_complete(responses->bodies);
                }
              });
  }
}

}  // namespace privacy_relay::bench
