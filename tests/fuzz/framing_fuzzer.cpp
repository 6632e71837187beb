#include <algorithm>
#include <cstdlib>
#include <string>

#include "foundation/net/message_reader.h"
#include "foundation/net/send_queue.h"

// The first byte selects the fragment size. Encoding the parsed messages must reproduce the input.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  if (size == 0) {
    return 0;
  }
  const std::size_t fragment_bytes = data[0] * data[0] + 1U;
  const ByteView stream(data + 1, size - 1);
  MessageReader reader;
  reader.set_max_body_bytes(kMaxUnauthenticatedMessageBytes);
  SendQueue queue;
  Buffer received;
  for (ByteView input = stream; !input.empty() || !received.empty();) {
    if (received.empty()) {
      received = Buffer::copy_from(input.first(std::min(fragment_bytes, input.size())));
      input = input.subspan(received.size());
    }
    const MessageReader::Status status = reader.consume(received);
    if (status == MessageReader::Status::kComplete) {
      const Message message = reader.take_message({});
      queue.push_message(message.type, {}, message.body);
    } else if (status == MessageReader::Status::kInvalid) {
      static_cast<void>(reader.get_error());
      break;
    }
  }
  std::string encoded;
  while (queue.get_byte_count() > 0) {
    const ByteView fragment = queue.get_front().first(std::min(fragment_bytes, queue.get_front().size()));
    encoded += to_string_view(fragment);
    queue.consume(fragment.size());
  }
  if (!to_string_view(stream).starts_with(encoded)) {
    std::abort();
  }
  return 0;
}
