#pragma once

#include "foundation/base/request_quotas.h"
#include "protocol/client.pb.h"
#include "relay/stream/arrival_estimator.h"
#include "relay/stream/relay.h"
#include "relay/stream/relay_metrics.h"

namespace privacy_relay::relay {

// The period at which a relay visits every stream and connection. Timeouts are counted in sweeps, not in
// elapsed time, so that a process that resumes after a pause does not blame its peers for the silence.
inline constexpr Duration kSweepPeriod = 100ms;
// Replies are dropped for a client that does not read them.
inline constexpr std::size_t kMaxReplyQueueBytes = std::size_t{64} << 10U;
// The subscriptions that closed connections may remove from one sweep to the next.
inline constexpr std::uint32_t kTeardownsPerSweep = 10'000;

// Lets every subscription that one token may hold be renewed at once, with its retained output.
[[nodiscard]] inline RequestQuotas create_subscribe_quotas(const RelayConfig& config) {
  return {config.max_subscriptions_per_token / 4.0, config.max_egress_bytes_per_second / 10, 8s};
}

// What the streams and connections of one relay share.
struct RelayContext {
  Runtime& runtime;
  const RelayOptions& options;
  const Authorizer& authorizer;
  dispatch::Dispatcher& dispatcher;
  directory::FaceDirectory& faces;
  RelayMetrics metrics;
  RequestQuotas subscribe_quotas = create_subscribe_quotas(options.config);

  // For every publisher. The relay is ready if it is REDIRECT_NONE and the relay is not ejected.
  wire::Redirect redirect = wire::REDIRECT_IMMEDIATE;
  // During a drain, `redirect` does not apply to this stream and later ones yet.
  static constexpr StreamId kNoDeferredStream{UINT64_MAX};
  StreamId first_deferred_stream = kNoDeferredStream;
  bool accepts_moves = false;  // Pong::is_ready.
  bool is_ejected = false;
  bool stays_gray = false;
  double reserved_egress_bytes_per_second = 0;
  double reserved_messages_per_second = 0;
  std::uint32_t receiver_count = 0;
  std::uint32_t subscription_count = 0;  // Receivers and watches.
  std::size_t authenticated_connection_count = 0;
  absl::btree_map<StreamId, std::size_t>
      viewer_connection_counts;  // By the stream of their first subscription.
  std::uint32_t teardown_budget = kTeardownsPerSweep;
  PollTracker polls{runtime.now()};
};

}  // namespace privacy_relay::relay
