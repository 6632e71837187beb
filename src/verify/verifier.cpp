#include "verify/verifier.h"

namespace privacy_relay {

bool Verifier::is_canary_correct(const Verification& canary, const Binding& claimed,
                                 const Buffer& output) const {
  return claimed == canary.binding &&
         to_string_view(output.view()) == to_string_view(canary.expected_output.view());
}

}  // namespace privacy_relay
