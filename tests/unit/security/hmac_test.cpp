#include "foundation/security/hmac.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

// The first value is test case 2 of RFC 4231.
TEST(HmacTest, UsesTheKeyOfEachCall) {
  EXPECT_EQ(absl::BytesToHexString(compute_hmac("Jefe", "what do ya want for nothing?")),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
  EXPECT_EQ(absl::BytesToHexString(compute_hmac({}, {})),
            "b613679a0814d9ec772f95d778c35fc5ff1697c493715653c6c712144292c5ad");
}

}  // namespace
}  // namespace privacy_relay
