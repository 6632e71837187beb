#include <cstdlib>
#include <stdexcept>

#include "foundation/config/config.h"

// Input is either refused with std::runtime_error, or survives formatting and parsing unchanged.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  std::string formatted;
  try {
    formatted = format_config(parse_config(to_string_view({data, size}), "/cluster/input.toml"));
  } catch (const std::runtime_error&) {
    return 0;
  }
  if (format_config(parse_config(formatted, "/cluster/input.toml")) != formatted) {
    std::abort();
  }
  return 0;
}
