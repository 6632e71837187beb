#include "foundation/net/send_queue.h"

#include <gtest/gtest.h>

namespace privacy_relay {
namespace {

TEST(SendQueue, RecordEndsBeforeAMessageThatFitsIntoTheNextOne) {
  const auto count_record_bytes = [](std::initializer_list<std::size_t> payload_sizes) {
    SendQueue queue;
    for (const std::size_t size : payload_sizes) {
      queue.push_message(MessageType::kPing, {}, Buffer::allocate(size - sizeof(MessageHeader)));
    }
    return queue.count_record_bytes(16'000);
  };
  EXPECT_EQ(count_record_bytes({100, 12'000}), 12'100);
  EXPECT_EQ(count_record_bytes({12'000, 12'000}), 12'000);
  EXPECT_EQ(count_record_bytes({12'000, 20'000}), 16'000);
  EXPECT_EQ(count_record_bytes({100, 15'950}), 16'000);
  EXPECT_EQ(count_record_bytes({40'000}), 16'000);
}

TEST(SendQueue, TakesTheCurrentBytesOfAPayloadThatSeveralQueuesShare) {
  Buffer payload = Buffer::copy_from(to_bytes("payload"));
  for (const char first_letter : {'p', 'P'}) {
    payload.mutable_view()[0] = first_letter;
    const std::array<std::string, 5> headers = {"a", "b", "cc", "a much longer header", "d"};
    std::array<SendQueue, 5> queues;
    for (std::size_t index = 0; index < queues.size(); ++index) {
      queues[index].push_bytes(Buffer::copy_from(to_bytes(headers[index])));
      queues[index].push_bytes(payload);
    }
    for (std::size_t index = 0; index < queues.size(); ++index) {
      EXPECT_EQ(to_string_view(queues[index].take_bytes(queues[index].get_byte_count())),
                headers[index] + first_letter + "ayload");
    }
  }
}

}  // namespace
}  // namespace privacy_relay
