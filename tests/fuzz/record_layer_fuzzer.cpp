#include <openssl/ssl.h>

#include <cstdlib>

#include "foundation/net/record_layer.h"

// The input is a size of reads, and then records of a length byte and their plaintext, which this seals. An
// odd size also appends the input unsealed.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  if (size == 0 || !TrafficKey::is_supported()) {
    return 0;
  }
  TrafficKey peer_key({});
  std::vector<std::uint8_t> stream;
  for (ByteView rest(data + 1, size - 1); rest.size() > 1;) {
    const ByteView content = rest.subspan(1, std::min<std::size_t>(rest[0], rest.size() - 1));
    rest = rest.subspan(1 + content.size());
    const std::size_t sealed_bytes = content.size() + TrafficKey::kTagBytes;
    std::vector<std::uint8_t> record = {SSL3_RT_APPLICATION_DATA, 3, 3,
                                        static_cast<std::uint8_t>(sealed_bytes >> 8U),
                                        static_cast<std::uint8_t>(sealed_bytes)};
    record.insert(record.end(), content.begin(), content.end());
    record.resize(SSL3_RT_HEADER_LENGTH + sealed_bytes);
    peer_key.start_sealing(ByteView(record).first(SSL3_RT_HEADER_LENGTH));
    peer_key.finish_sealing(MutableByteView(record).subspan(SSL3_RT_HEADER_LENGTH, content.size()));
    stream.insert(stream.end(), record.begin(), record.end());
  }
  stream.insert(stream.end(), data, data + (data[0] % 2 == 1 ? size : 0));
  RecordLayer records({}, data[0] >= 128, 4);
  std::array<std::uint8_t, 64> storage{};
  for (ByteView rest = stream; !rest.empty();) {
    ByteView input = rest.first(std::min<std::size_t>(data[0] % 128 + 1, rest.size()));
    rest = rest.subspan(input.size());
    for (TlsStatus status = TlsStatus::kOk; status == TlsStatus::kOk;) {
      Buffer plaintext;
      OutputCursor output{storage};
      status = records.open_record(input, plaintext, output);
      if (status == TlsStatus::kClosed || status == TlsStatus::kFailed) {
        return 0;
      }
    }
    if (!input.empty()) {
      std::abort();
    }
  }
  return 0;
}
