// Replaces a relay's workers and registry: runs the stand-in transform and the real checker after a delay.
#pragma once

#include <cstdint>
#include <functional>

#include "relay/stream/relay.h"

namespace privacy_relay {

// May be changed at any time.
struct FakeBackendState {
  // A frame whose service time passes its deadline fails at the deadline.
  std::function<Duration(SequenceNumber)> get_service_time = [](SequenceNumber) { return 15ms; };
  bool has_lease = true;
  bool is_lease_ending = false;
  bool has_late_canaries = false;  // A few are late, as when an isolation begins.
  bool is_isolated = false;
  bool has_idle_capacity = true;
  bool reports_deadline = true;  // If false, a late frame is verified late instead of failing.
  double pool_capacity = 1;
  dispatch::PoolLoad pool_load;      // Of every interval.
  OverrideSet* overrides = nullptr;  // Set when the relay is created.
  std::uint64_t submitted_count = 0;
  std::uint64_t open_route_count = 0;
};

// `runtime` and `state` must outlive the relay.
[[nodiscard]] relay::RelayBackend create_fake_backend(Runtime& runtime, FakeBackendState& state);

// A valid frame that depends on `seed` and shows a stranger, and its output without a reference face.
[[nodiscard]] Buffer create_test_input(std::uint64_t seed, Dimensions dimensions = {2, 2});
[[nodiscard]] Buffer create_test_output(std::uint64_t seed, Dimensions dimensions = {2, 2});

}  // namespace privacy_relay
