// Tests whether a third party's plugin or worker can be used with this relay.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "content/transform/transform.h"
#include "protocol/runtime.h"

namespace privacy_relay {

struct CheckResult {
  std::string name;
  std::string failure;  // Empty if the check passed.
};

// Throws std::runtime_error if the output of a tile depends on other tiles or on its position.
void require_independent_tiles(const Transform& transform);

[[nodiscard]] std::vector<CheckResult> check_plugin(const Transform& transform, std::uint64_t seed);

// Runs the Runtime until the predicate holds or the timeout has passed, and returns the predicate's value.
using RunUntilFunction = std::function<bool(const std::function<bool()>&, Duration)>;

// Connects to the worker at `address` as a relay. `transform` supplies the known answers.
[[nodiscard]] std::vector<CheckResult> check_worker(Runtime& runtime, const RunUntilFunction& run_until,
                                                    const std::string& address, const Transform& transform);

}  // namespace privacy_relay
