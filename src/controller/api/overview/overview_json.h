#pragma once

#include <string>

#include "controller/api/overview/cluster_view.h"

namespace privacy_relay::controller::overview {

// The body of GET /v1/overview (docs/openapi.yaml).
[[nodiscard]] std::string format_overview(const ClusterView& view);

}  // namespace privacy_relay::controller::overview
