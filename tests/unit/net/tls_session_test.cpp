#include "foundation/net/tls_session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <thread>

#include "foundation/security/keys.h"
#include "foundation/security/openssl_support.h"
#include "foundation/security/traffic_key.h"
#include "support/loopback.h"

namespace privacy_relay {
namespace {

constexpr std::uint64_t kRecordsPerKey = 10;

// The server is a TlsSession. The client is plain OpenSSL, which never updates its key by itself.
// The parameter is its role, which decides whether the server uses a RecordLayer.
class TlsSessionTest : public testing::TestWithParam<Role> {
 protected:
  void SetUp() override {
    SSL_set_bio(client_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    for (const TlsStatus expected : {TlsStatus::kNeedsInput, TlsStatus::kOk}) {
      SSL_do_handshake(client_.get());
      const std::string bytes = take_client_output();
      ByteView input = to_bytes(bytes);
      OutputCursor output{storage_};
      ASSERT_EQ(server_.continue_handshake(input, output), expected);
      feed_client(output);
    }
    ASSERT_EQ(server_.has_record_layer(), GetParam() == Role::kGateway && TrafficKey::is_supported());
  }

  void feed_client(const OutputCursor& output) {
    BIO_write(SSL_get_rbio(client_.get()), output.get_content().data(), static_cast<int>(output.size));
  }

  std::string take_client_output() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(client_.get())), '\0');
    BIO_read(SSL_get_wbio(client_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string seal_at_client(const std::string& text) {
    EXPECT_EQ(SSL_write(client_.get(), text.data(), static_cast<int>(text.size())), text.size());
    return take_client_output();
  }

  std::string read_at_client() {
    std::string text;
    for (std::size_t size = 0; SSL_read_ex(client_.get(), storage_.data(), storage_.size(), &size) == 1;) {
      text += to_string_view(ByteView(storage_).first(size));
    }
    return text;
  }

  // Returns the plaintext up to the first status other than kOk, which is kept in `status_`.
  std::string open_at_server(const std::string& bytes) {
    std::string text;
    Buffer plaintext;
    OutputCursor output{storage_};
    for (ByteView input = to_bytes(bytes);
         (status_ = server_.open_record(input, plaintext, output)) == TlsStatus::kOk;) {
      text += to_string_view(plaintext.view());
    }
    feed_client(output);
    return text;
  }

  TlsContext context_{get_shared_key_directory(), Role::kRelay};
  TlsContext client_context_{get_shared_key_directory(), GetParam()};
  SslPointer client_ = client_context_.create_client_session(Role::kRelay);
  TlsSession server_{context_.create_server_session(), kRecordsPerKey};
  std::vector<std::uint8_t> storage_ = std::vector<std::uint8_t>(1 << 20);
  TlsStatus status_{};
};

TEST_P(TlsSessionTest, ExchangesRecordsThatAreSplitAnywhere) {
  for (const std::size_t size : {1, 12'556, 16'384, 16'385, 200'000}) {
    const std::string text(size, static_cast<char>(size));
    for (const std::size_t offset : {1, 5, 6, 22}) {
      const std::string bytes = seal_at_client(text);
      std::string received = open_at_server(bytes.substr(0, offset));
      EXPECT_TRUE(server_.has_partial_record());
      received += open_at_server(bytes.substr(offset));
      ASSERT_TRUE(received == text) << size;
    }
    SendQueue queue;
    queue.push_bytes(Buffer::copy_from(to_bytes(text)));
    OutputCursor output{storage_};
    ASSERT_TRUE(server_.seal_records(queue, output));
    feed_client(output);
    ASSERT_TRUE(read_at_client() == text) << size;
    open_at_server(seal_at_client("x"));
  }
}

TEST_P(TlsSessionTest, MakesAPeerThatOnlySendsUpdateItsKey) {
  int update_count = 0;
  SSL_set_msg_callback_arg(client_.get(), &update_count);
  SSL_set_msg_callback(client_.get(),
                       [](int is_writing, int, int type, const void*, std::size_t, SSL*, void* count) {
                         *static_cast<int*>(count) += is_writing == 1 && type == SSL3_RT_HANDSHAKE ? 1 : 0;
                       });
  for (std::uint64_t index = 0; index <= 5 * kRecordsPerKey; ++index) {
    ASSERT_EQ(open_at_server(seal_at_client("frame")), "frame");
    read_at_client();
  }
  EXPECT_GE(update_count, 5);
}

TEST_P(TlsSessionTest, ReturnsAfterEachKeyUpdate) {
  for (int index = 0; index < 3; ++index) {
    SSL_key_update(client_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    SSL_do_handshake(client_.get());
  }
  const std::string bytes = take_client_output();
  ByteView input = to_bytes(bytes);
  Buffer plaintext;
  OutputCursor output{storage_};
  EXPECT_EQ(server_.open_record(input, plaintext, output), TlsStatus::kOk);
  EXPECT_EQ(input.size(), bytes.size() * 2 / 3);
}

TEST_P(TlsSessionTest, ReportsAnOrderlyClose) {
  SSL_shutdown(client_.get());
  open_at_server(take_client_output());
  EXPECT_EQ(status_, TlsStatus::kClosed);
}

TEST_P(TlsSessionTest, AnswersAModifiedRecordWithAnAlert) {
  std::string bytes = seal_at_client("secret");
  bytes.back() ^= 1;
  EXPECT_EQ(open_at_server(bytes), "");
  EXPECT_EQ(status_, TlsStatus::kFailed);
  read_at_client();
  EXPECT_THAT(take_openssl_error(), testing::HasSubstr("bad record mac"));
}

TEST_P(TlsSessionTest, SendsMessagesOfEverySizeAcrossKeyUpdates) {
  SSL_set_block_padding(client_.get(), 512);
  for (std::size_t size = 1; size < 40'000; size += size < 2200 ? 1 : 997) {
    // It ends with zeros, which are not padding.
    std::string text(size, '\0');
    for (std::size_t index = 0; index + 2 < size; ++index) {
      text[index] = static_cast<char>(index * 7 + size);
    }
    SendQueue queue;
    std::string expected;
    for (const std::string& segment :
         {text.substr(0, size % 61), text, text.substr(0, size % 37), text, text}) {
      queue.push_bytes(Buffer::copy_from(to_bytes(segment)));
      expected += segment;
    }
    OutputCursor output{storage_};
    ASSERT_TRUE(server_.seal_records(queue, output));
    feed_client(output);
    ASSERT_TRUE(read_at_client() == expected) << size;
    ASSERT_TRUE(open_at_server(seal_at_client(text)) == text) << size;
  }
}

TEST_P(TlsSessionTest, AnswersARequestedKeyUpdateBeforeItsNextData) {
  int update_count = 0;
  SSL_set_msg_callback_arg(client_.get(), &update_count);
  SSL_set_msg_callback(client_.get(),
                       [](int is_writing, int, int type, const void*, std::size_t, SSL*, void* count) {
                         *static_cast<int*>(count) += is_writing == 0 && type == SSL3_RT_HANDSHAKE ? 1 : 0;
                       });
  SSL_key_update(client_.get(), SSL_KEY_UPDATE_REQUESTED);
  EXPECT_EQ(open_at_server(seal_at_client("request")), "request");
  SendQueue queue;
  queue.push_bytes(Buffer::copy_from(to_bytes("answer")));
  OutputCursor output{storage_};
  ASSERT_TRUE(server_.seal_records(queue, output));
  server_.seal_close_notification(output);
  feed_client(output);
  EXPECT_EQ(read_at_client(), "answer");
  EXPECT_EQ(update_count, 1);
  EXPECT_NE(SSL_get_shutdown(client_.get()) & SSL_RECEIVED_SHUTDOWN, 0);
}

TEST_P(TlsSessionTest, RefusesAReplayedRecord) {
  const std::string bytes = seal_at_client("once");
  EXPECT_EQ(open_at_server(bytes + bytes), "once");
  EXPECT_EQ(status_, TlsStatus::kFailed);
}

TEST(TrafficSecretsTest, EveryThreadOfANodeCapturesThem) {
  const TlsContext context(get_shared_key_directory(), Role::kRelay);
  for (int index = 0; index < 3; ++index) {
    std::jthread([&] {
      const SslPointer session = context.create_server_session();
      EXPECT_EQ(TrafficSecrets::start_capture(session.get()) != nullptr, TrafficKey::is_supported());
    }).join();
  }
}

INSTANTIATE_TEST_SUITE_P(Peers, TlsSessionTest, testing::Values(Role::kClient, Role::kAdmin, Role::kGateway),
                         [](const auto& entry) { return std::string(get_role_name(entry.param)); });

}  // namespace
}  // namespace privacy_relay
