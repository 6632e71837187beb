// Turns the state of the cluster into a verdict and its causes, in words for an operator.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "controller/api/overview/cluster_view.h"

namespace privacy_relay::controller::overview {

enum class Severity : std::uint8_t {
  kHealthy,   // Worth knowing, but intended or outside the cluster.
  kDegraded,  // Redundancy or capacity is reduced, or a few frames are black.
  kFailing,   // Many frames are black, or streams cannot start, or writes fail.
};

struct Finding {
  Severity severity = Severity::kHealthy;
  std::string text;
};

// The most severe finding is first.
[[nodiscard]] std::vector<Finding> diagnose_cluster(const ClusterView& view);

[[nodiscard]] std::string_view get_severity_name(Severity severity);
// Completes "limited by", for ControllerStatus::binding_limit.
[[nodiscard]] std::string_view explain_limit(std::string_view limit);
// Completes "Frames are black because".
[[nodiscard]] std::string_view explain_black_reason(BlackReason reason);

}  // namespace privacy_relay::controller::overview
