#pragma once

#include "protocol/client.pb.h"
#include "relay/relay.h"
#include "relay/relay_metrics.h"

namespace privacy_relay {

// The period at which a relay visits every stream and connection. Timeouts are counted in sweeps, not in
// elapsed time, so that a process that resumes after a pause does not blame its peers for the silence.
inline constexpr Duration kSweepPeriod = 100ms;

// What the streams and connections of one relay share.
struct RelayContext {
  Runtime& runtime;
  const RelayOptions& options;
  const Authorizer& authorizer;
  Dispatcher& dispatcher;
  FaceDirectory& faces;
  RelayMetrics metrics;

  // REDIRECT_NONE if and only if the relay is ready.
  wire::Redirect redirect = wire::REDIRECT_IMMEDIATE;
  bool is_readiness_unstable = false;  // See wire::RelayLoad.
  StreamId shed_from_stream{};         // 0 sheds none.
  double reserved_egress_bytes_per_second = 0;
  std::uint32_t receiver_count = 0;
  std::uint32_t subscription_count = 0;  // Receivers and watches.
};

}  // namespace privacy_relay
