#include <algorithm>
#include <cstdlib>

#include "foundation/http/request_reader.h"

// The first byte selects the fragment size. The reader must make progress, and keep within its limits.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  using Status = RequestReader::Status;
  if (size == 0) {
    return 0;
  }
  RequestReader reader;
  for (ByteView rest(data + 1, size - 1); !rest.empty();) {
    const std::size_t fragment_bytes = std::min<std::size_t>(data[0] + 1, rest.size());
    Buffer input = Buffer::copy_from(rest.first(fragment_bytes));
    rest = rest.subspan(fragment_bytes);
    const Status status = reader.consume(input);
    if (status == Status::kInvalid) {
      break;
    }
    if (input.size() >= fragment_bytes || reader.get_request().body.size() > kMaxHttpRequestBodyBytes) {
      std::abort();
    }
    if (status == Status::kComplete) {
      break;
    }
  }
  return 0;
}
