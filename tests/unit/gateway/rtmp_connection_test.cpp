#include "media/ingest/rtmp_connection.h"

#include <gmock/gmock.h>

#include "media/ingest/amf.h"

namespace privacy_relay::ingest {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Type = RtmpMessageType;

constexpr std::size_t kDefaultChunkBytes = 128;

class RtmpConnectionTest : public testing::Test {
 protected:
  // `format` selects the fields of the first chunk's header. `timestamp` is absolute only in format 0.
  void add_message(Type type, std::string_view body, std::uint32_t timestamp = 0, int format = 0,
                   int chunk_stream = 4) {
    const std::size_t body_bytes = body.size();
    do {
      input += static_cast<char>(format << 6 | chunk_stream);
      append_big_endian(input, std::min(timestamp, 0xffffffU), format < 3 ? 3 : 0);
      append_big_endian(input, body_bytes << 8U | static_cast<std::uint8_t>(type), format < 2 ? 4 : 0);
      append_big_endian(input, 0, format == 0 ? 4 : 0);
      append_big_endian(input, timestamp, timestamp >= 0xffffff ? 4 : 0);
      input += body.substr(0, chunk_bytes);
      body.remove_prefix(std::min(chunk_bytes, body.size()));
      format = 3;
    } while (!body.empty());
  }

  RtmpTarget publish_to(const std::string& application, const std::string& name) {
    add_message(Type::kCommand, encode_amf_values({"connect", 1, {{"app", application}}}));
    add_message(Type::kCommand, encode_amf_values({"createStream", 2, nullptr}));
    add_message(Type::kCommand, encode_amf_values({"publish", 3, nullptr, name, "live"}));
    return connection.read_target();
  }

  void expect_error(const std::string& text) {
    EXPECT_THAT([this] { std::ignore = connection.read_target(); },
                ThrowsMessage<std::runtime_error>(HasSubstr(text)));
  }

  std::string input = '\3' + std::string(std::size_t{2} * 1536, 'h');
  std::string output;
  std::size_t chunk_bytes = kDefaultChunkBytes;
  RtmpConnection connection{{[this](std::span<char> bytes) {
                               if (input.copy(bytes.data(), bytes.size()) < bytes.size()) {
                                 throw std::runtime_error("the input has ended");
                               }
                               input.erase(0, bytes.size());
                             },
                             [this](std::string_view bytes) { output += bytes; }}};
};

class RtmpTargetTest : public RtmpConnectionTest,
                       public testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(RtmpTargetTest, UrlMayBeDividedAnywhere) {
  const RtmpTarget target = publish_to(GetParam().first, GetParam().second);
  EXPECT_EQ(target.path, "live/42");
  EXPECT_THAT(target.query, testing::StartsWith("token=t"));
}

INSTANTIATE_TEST_SUITE_P(Apps, RtmpTargetTest,
                         testing::Values(std::pair("live", "42?token=t"), std::pair("live/", "42?token=t"),
                                         std::pair("live?token=t", "42"), std::pair("live/42?token=t", "")));

TEST_F(RtmpConnectionTest, PublisherHasNoStatusUntilItIsAcceptedOrRefused) {
  std::ignore = publish_to("live", "42");
  EXPECT_THAT(output, testing::Not(HasSubstr("onStatus")));
  connection.refuse_publisher("the gateway is full");
  EXPECT_THAT(output,
              testing::AllOf(HasSubstr("NetStream.Publish.Denied"), HasSubstr("the gateway is full")));
}

TEST_F(RtmpConnectionTest, CompressedHeadersAndExtendedTimestampsAreExpanded) {
  std::ignore = publish_to("live", "42");
  connection.accept_publisher();
  const std::string frame(300, 'f');
  add_message(Type::kVideo, frame, 0x1000000);
  add_message(Type::kVideo, frame + "g", 33, 1);
  add_message(Type::kSetChunkSize, std::string("\0\0\1\0", 4), 0, 0, 2);
  chunk_bytes = 256;
  add_message(Type::kVideo, frame + "h", 34, 2);
  add_message(Type::kVideo, frame + "i", 0, 3);
  add_message(Type::kCommand, encode_amf_values({"deleteStream", 4, nullptr, 1}));
  for (const auto& [offset, suffix] : {std::pair(0U, ""), {33, "g"}, {67, "h"}, {101, "i"}}) {
    const RtmpMessage message = connection.read_media().value();
    EXPECT_EQ(message.timestamp, 0x1000000 + offset);
    EXPECT_EQ(message.body, frame + suffix);
  }
  EXPECT_FALSE(connection.read_media());
}

TEST_F(RtmpConnectionTest, ClientWithoutATokenCannotSendMuch) {
  add_message(Type::kVideo, std::string(100'000, 'f'));
  expect_error("before it publishes");
}

TEST_F(RtmpConnectionTest, ChunkStreamsAreLimited) {
  for (int chunk_stream = 2; chunk_stream < 64; ++chunk_stream) {
    add_message(Type::kVideo, "f", 0, 0, chunk_stream);
  }
  expect_error("chunk streams");
}

TEST_F(RtmpConnectionTest, NestingOfCommandsIsLimited) {
  std::string body;
  for (int depth = 0; depth < 1000; ++depth) {
    body += std::string("\3\0\1k", 4);
  }
  add_message(Type::kCommand, body);
  expect_error("nests more than");
}

}  // namespace
}  // namespace privacy_relay::ingest
