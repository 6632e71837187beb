// Arbitrary bytes are not a valid ticket, and a signed ticket is valid only unchanged and with its own key.
#include <cstdlib>

#include "controller/admission/ticket.h"
#include "foundation/base/types.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  const std::string input(to_string_view({data, size}));
  if (controller::verify_ticket(input, "key")) {
    std::abort();
  }
  wire::TicketContent content;
  if (content.ParseFromString(input)) {
    std::string ticket = controller::sign_ticket(content, "key");
    const bool is_valid =
        controller::verify_ticket(ticket, "key") && !controller::verify_ticket(ticket, "other key");
    ticket[size % ticket.size()] ^= 1;
    if (!is_valid || controller::verify_ticket(ticket, "key")) {
      std::abort();
    }
  }
  return 0;
}
