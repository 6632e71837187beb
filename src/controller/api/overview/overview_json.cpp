#include "controller/api/overview/overview_json.h"

#include <nlohmann/json.hpp>

#include "controller/api/overview/diagnosis.h"

namespace privacy_relay::controller::overview {
namespace {

using Json = nlohmann::ordered_json;

Json describe_frames(const ClusterView& view) {
  Json reasons = Json::array();
  for (std::size_t index = 0; index < view.frame_rates.black.size(); ++index) {
    if (const auto reason = static_cast<BlackReason>(index); view.frame_rates.black[index] > 0) {
      reasons.push_back({{"reason", get_name(reason)},
                         {"explanation", explain_black_reason(reason)},
                         {"frames_per_second", view.frame_rates.black[index]}});
    }
  }
  std::uint32_t p50_microseconds = 0;
  std::uint32_t p99_microseconds = 0;
  for (const RelaySummary& relay : view.relays) {
    p50_microseconds = std::max(p50_microseconds, relay.load.p50_delay_microseconds());
    p99_microseconds = std::max(p99_microseconds, relay.load.p99_delay_microseconds());
  }
  const double total = view.frame_rates.get_total();
  return {{"frames_per_second", total},
          {"black_per_million", total > 0 ? 1e6 * (total - view.frame_rates.verified) / total : 0},
          {"black_reasons", std::move(reasons)},
          {"p50_delay_ms", p50_microseconds / 1e3},
          {"p99_delay_ms", p99_microseconds / 1e3}};
}

Json describe_admission(const ControllerStatus& status) {
  return {{"stream_count", status.stream_count},
          {"shed_stream_count", status.shed_stream_count},
          {"room_stream_count", status.room_stream_count},
          {"binding_limit", status.binding_limit},
          {"binding_limit_text", explain_limit(status.binding_limit)}};
}

}  // namespace

std::string format_overview(const ClusterView& view) {
  const std::vector<Finding> findings = diagnose_cluster(view);
  Json body{{"verdict", get_severity_name(findings.empty() ? Severity::kHealthy : findings.front().severity)},
            {"findings", Json::array()},
            {"controller_index", view.controller_index},
            {"admission", view.status.is_leader ? describe_admission(view.status) : Json()},
            {"frames", describe_frames(view)},
            {"controllers", Json::array()},
            {"store", {{"write_error", view.store.write_error}, {"members", Json::array()}}},
            {"missing_nodes", Json::array()},
            {"streams", Json::array()},
            {"ready_relays", Json::array()},
            {"relay_streams", Json::object()}};
  for (const Finding& finding : findings) {
    body["findings"].push_back({{"severity", get_severity_name(finding.severity)}, {"text", finding.text}});
  }
  for (const ControllerHealth& controller : view.controllers) {
    body["controllers"].push_back({{"address", controller.http_address},
                                   {"is_leader", controller.is_leader},
                                   {"error", controller.error}});
  }
  for (const store::StoreMemberHealth& member : view.store.members) {
    body["store"]["members"].push_back(
        {{"address", member.address}, {"is_leader", member.is_leader}, {"error", member.error}});
  }
  for (const MissingNode& missing : view.missing_nodes) {
    body["missing_nodes"].push_back(
        {{"role", missing.node.role}, {"name", missing.node.name}, {"absent_seconds", missing.absence / 1s}});
  }
  for (const StreamRow& stream : view.streams) {
    body["streams"].push_back({{"stream_id", stream.stream_id},
                               {"creator_id", stream.creator_id},
                               {"primary", stream.primary_name},
                               {"state", stream.state},
                               {"state_text", stream.state_text}});
  }
  for (const RelaySummary& relay : view.relays) {
    if (relay.is_ready) {
      body["ready_relays"].push_back(relay.endpoint.node_name());
    }
    body["relay_streams"][relay.endpoint.address()] = {relay.primary_stream_count,
                                                       relay.standby_stream_count};
  }
  return body.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace privacy_relay::controller::overview
