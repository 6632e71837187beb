#include <cstdlib>
#include <exception>

#include "foundation/base/types.h"
#include "store/client/etcd_gateway.h"
#include "store/client/etcd_transaction.h"
#include "store/supervisor/member_status.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  const HttpResult result{.response = {.body = std::string(to_string_view({data, size}))}};
  const std::optional<store_supervisor::MemberStatus> status =
      store_supervisor::decode_member_status(result.response.body);
  if (status &&
      store_supervisor::decode_member_status(store_supervisor::encode_member_status(*status)) != status) {
    std::abort();
  }
  try {
    if (store::decode_transaction_result(result, 1).ranges.size() != 1) {
      std::abort();
    }
    static_cast<void>(store::decode_status(result));
  } catch (const std::exception&) {
    // The documented result for a malformed response.
  }
  return 0;
}
