#include "controller/api/overview/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace privacy_relay::controller::overview {
namespace {

// The share of black frames at which the alert BlackFrames fires, and at which the cluster counts as failing.
constexpr double kDegradedBlackShare = 0.001;
constexpr double kFailingBlackShare = 0.05;
constexpr std::size_t kMaxListedNames = 8;

using Findings = std::vector<Finding>;

std::string list_names(const std::vector<std::string>& names) {
  const auto listed = std::span(names).first(std::min(names.size(), kMaxListedNames));
  return fmt::format(
      "{}{}", fmt::join(listed, ", "),
      names.size() > listed.size() ? fmt::format(" and {} more", names.size() - listed.size()) : "");
}

void diagnose_frames(const FrameRates& rates, Findings& findings) {
  for (std::size_t index = 0; index < rates.black.size(); ++index) {
    const auto reason = static_cast<BlackReason>(index);
    const double share = rates.black[index] > 0 ? rates.black[index] / rates.get_total() : 0;
    if (share < kDegradedBlackShare) {
      continue;
    }
    const bool is_external = reason == BlackReason::kForced || reason == BlackReason::kInvalidInput ||
                             reason == BlackReason::kRateLimited;
    // A cause outside the cluster counts one level lower.
    const int level = (share < kFailingBlackShare ? 1 : 2) - (is_external ? 1 : 0);
    findings.push_back({static_cast<Severity>(level),
                        fmt::format("{:.3g}% of the frames are black because {} ({}).", 100 * share,
                                    explain_black_reason(reason), get_name(reason))});
  }
}

void diagnose_store(const store::StoreHealth& store, Findings& findings) {
  if (!store.write_error.empty()) {
    findings.push_back(
        {Severity::kFailing,
         fmt::format("The store accepts no writes, so face changes and new streams may fail: {}.",
                     store.write_error)});
  }
  for (std::size_t index = 0; index < store.members.size(); ++index) {
    if (const store::StoreMemberHealth& member = store.members[index]; !member.error.empty()) {
      findings.push_back({Severity::kDegraded,
                          fmt::format("Store member {} at {}: {}.", index, member.address, member.error)});
    }
  }
}

void diagnose_controllers(const ClusterView& view, Findings& findings) {
  if (!view.status.is_leader) {
    findings.push_back({Severity::kFailing, "No leading controller answers, so no stream can start."});
  }
  for (std::size_t index = 0; index < view.controllers.size(); ++index) {
    const ControllerHealth& controller = view.controllers[index];
    const std::string name = fmt::format("Controller {} at {}", index, controller.http_address);
    if (!controller.error.empty()) {
      findings.push_back(
          {Severity::kDegraded, fmt::format("{} does not answer: {}.", name, controller.error)});
    } else if (!controller.registry_alarm.empty()) {
      findings.push_back(
          {Severity::kFailing, fmt::format("{} has a registry alarm: {}.", name, controller.registry_alarm)});
    } else if (!controller.is_registry_ready) {
      findings.push_back({Severity::kDegraded, name + " has not read the store yet."});
    } else if (!controller.store_error.empty() && view.store.write_error.empty()) {
      findings.push_back(
          {Severity::kDegraded, fmt::format("{} cannot reach the store: {}.", name, controller.store_error)});
    } else {
      for (const std::string& wait : controller.registry_waits) {
        findings.push_back({Severity::kDegraded, fmt::format("{}: {}.", name, wait)});
      }
    }
  }
}

void diagnose_pool(const ClusterView& view, Findings& findings) {
  const ControllerStatus& status = view.status;
  // Only relays judge workers.
  if (status.healthy_worker_count == 0 && (status.relay_count > 0 || status.worker_count == 0)) {
    findings.push_back({Severity::kFailing, "No worker is healthy."});
  }
  if (status.are_relays_silent) {
    findings.push_back(
        {Severity::kFailing,
         "No relay reports to this controller, so its figures for workers and streams are out of date."});
  } else if (status.count_reporting_ready_relays() == 0) {
    findings.push_back({Severity::kFailing, "No relay is ready."});
  }
  for (const std::string role : {"relay", "worker"}) {
    std::vector<std::string> names;
    for (const MissingNode& missing : view.missing_nodes) {
      if (missing.node.role == role) {
        names.push_back(missing.node.name);
      }
    }
    if (!names.empty()) {
      findings.push_back({Severity::kDegraded, fmt::format("Missing {}s: {}.", role, list_names(names))});
    }
  }
  std::vector<std::string> unready_names;
  for (const RelaySummary& relay : view.relays) {
    if (!relay.ejection_reason.empty()) {
      findings.push_back(
          {Severity::kDegraded,
           fmt::format("Relay {} is ejected: {}.", relay.endpoint.node_name(), relay.ejection_reason)});
    } else if (!relay.is_ready) {
      unready_names.push_back(relay.endpoint.node_name() + (relay.is_draining ? " (draining)" : ""));
    }
  }
  if (!unready_names.empty()) {
    findings.push_back(
        {Severity::kDegraded, fmt::format("Relays that take no streams: {}.", list_names(unready_names))});
  }
  if (status.quarantined_worker_count > 0) {
    findings.push_back(
        {Severity::kDegraded, fmt::format("Workers in quarantine: {} of {}.", status.quarantined_worker_count,
                                          status.worker_count)});
  }
  if (status.is_leader && status.room_stream_count == 0) {
    findings.push_back(
        {Severity::kDegraded, fmt::format("There is no room for another stream, because of {}.",
                                          explain_limit(status.binding_limit))});
  }
}

// What relays that are otherwise ready have said that they lack.
void diagnose_relay_reports(const ClusterView& view, Findings& findings) {
  const auto add_finding = [&](std::string_view description, const auto& is_affected) {
    std::vector<std::string> names;
    for (const RelaySummary& relay : view.relays) {
      if (relay.is_ready && is_affected(relay.load)) {
        names.push_back(relay.endpoint.node_name());
      }
    }
    if (!names.empty()) {
      findings.push_back({Severity::kDegraded, fmt::format("{}: {}.", description, list_names(names))});
    }
  };
  add_finding(
      "Relays that reach no majority of the controllers, and so take no further streams, even from a "
      "draining relay",
      [](const wire::RelayLoad& load) { return load.lacks_controller_majority(); });
  add_finding(
      "Relays that do not reach their lease group, and would be black in an outage of the controllers",
      [](const wire::RelayLoad& load) { return load.lacks_group_renewals(); });
}

}  // namespace

std::vector<Finding> diagnose_cluster(const ClusterView& view) {
  Findings findings;
  diagnose_store(view.store, findings);
  diagnose_controllers(view, findings);
  diagnose_pool(view, findings);
  diagnose_relay_reports(view, findings);
  diagnose_frames(view.frame_rates, findings);  // Black frames are a consequence of the other findings.
  std::ranges::stable_sort(findings, std::greater{}, &Finding::severity);
  return findings;
}

std::string_view get_severity_name(Severity severity) {
  return std::array{"healthy", "degraded", "failing"}.at(to_integer(severity));
}

std::string_view explain_limit(std::string_view limit) {
  static const std::map<std::string_view, std::string_view> kTexts = {
      {"workers", "the workers' capacity"},
      {"relay_frames", "the relays' frame rate"},
      {"relay_bytes", "the relays' bandwidth"},
      {"relay_count", "the number of ready relays"},
      {"store", "the leader's access to the store"},
      {"election", "a change of leader"},
      {"relay_connections", "the relays' connection or descriptor limit"}};
  const auto entry = kTexts.find(limit);
  return entry == kTexts.end() ? limit : entry->second;
}

std::string_view explain_black_reason(BlackReason reason) {
  switch (reason) {
    case BlackReason::kDeadline:
      return "no worker's result arrived before the deadline";
    case BlackReason::kUnverified:
      return "the workers' results failed verification";
    case BlackReason::kNoWorker:
      return "their relay has no healthy worker";
    case BlackReason::kInvalidInput:
      return "their publishers send invalid frames";
    case BlackReason::kNoLease:
      return "their relay cannot confirm that its faces and overrides are current";
    case BlackReason::kNoFace:
      return "the creator's face did not reach the relay in time";
    case BlackReason::kStaleHealth:
      return "their relay has no recent verdict on its workers";
    case BlackReason::kShed:
      return "workers or relays lack the capacity for the newest streams";
    case BlackReason::kRateLimited:
      return "their publishers exceed the declared rate";
    case BlackReason::kForced:
      return "an administrator forced their streams to black";
    case BlackReason::kExpired:
      return "they were already too old when they reached the relay";
    case BlackReason::kNotRetained:
      return "their streams moved to another relay";
  }
  return "of an unknown reason";
}

}  // namespace privacy_relay::controller::overview
