// Arbitrary bytes as a container, which arrives whole or in pieces.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "media/codec/container_length.h"
#include "media/codec/transport_stream_monitor.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  FuzzedDataProvider provider(data, size);
  const auto piece_bytes = provider.ConsumeIntegralInRange<std::int64_t>(1, 256);
  const int stride = provider.PickValueInArray({188, 192, 204});
  const auto lost_datagram_count = provider.ConsumeIntegralInRange(0, 3);
  const std::vector<std::uint8_t> bytes = provider.ConsumeRemainingBytes<std::uint8_t>();
  ContainerLength whole_length;
  whole_length.add_bytes(0, bytes);
  ContainerLength length;
  TransportStreamMonitor monitor;
  for (std::int64_t position = 0; position < std::ssize(bytes); position += piece_bytes) {
    const ByteView piece =
        ByteView(bytes).subspan(position, std::min(piece_bytes, std::ssize(bytes) - position));
    length.add_bytes(position, piece);
    monitor.add_bytes(position, piece, lost_datagram_count);
    monitor.scan_until(position + std::ssize(piece), stride);
  }
  if (length.get_min_byte_count() != whole_length.get_min_byte_count() ||
      length.is_declared() != whole_length.is_declared() || length.get_min_byte_count() < 0) {
    std::abort();
  }
  return 0;
}
