#include <cstddef>
#include <cstdint>
#include <stdexcept>

#include "app/bench/scenario.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  try {
    static_cast<void>(
        privacy_relay::bench::parse_scenario(privacy_relay::to_string_view({data, size}), "fuzz"));
  } catch (const std::runtime_error&) {
    return 0;  // Invalid input must end here, not in a crash.
  }
  return 0;
}
