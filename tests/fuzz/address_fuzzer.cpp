// An address or creator ID is either refused, or survives formatting and parsing unchanged.
#include <cstdlib>
#include <stdexcept>

#include "foundation/base/address.h"
#include "foundation/net/socket.h"
#include "foundation/security/tokens.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  const std::string_view text = to_string_view({data, size});
  const std::optional<CreatorId> creator = parse_creator_id(text);
  if (creator && (is_canary_id(*creator) || !text.ends_with(std::to_string(to_integer(*creator))))) {
    std::abort();
  }
  HostPort address;
  try {
    address = parse_address(text);
  } catch (const std::invalid_argument&) {
    return 0;
  }
  const HostPort reparsed = parse_address(format_address(address));
  if (reparsed.host != address.host || reparsed.port != address.port) {
    std::abort();
  }
  std::ignore = parse_numeric_address(address);
  return 0;
}
