#include "foundation/net/tls_session.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "foundation/security/openssl_support.h"
#include "support/loopback.h"

namespace privacy_relay {
namespace {

constexpr std::uint64_t kRecordsPerKey = 10;

// The server is a TlsSession. The client is plain OpenSSL, which never updates its key by itself.
class TlsSessionTest : public testing::Test {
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
  SslPointer client_ = context_.create_client_session(Role::kRelay);
  TlsSession server_{context_.create_server_session(), kRecordsPerKey};
  std::vector<std::uint8_t> storage_ = std::vector<std::uint8_t>(1 << 20);
  TlsStatus status_{};
};

TEST_F(TlsSessionTest, ExchangesRecordsThatAreSplitAnywhere) {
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

TEST_F(TlsSessionTest, MakesAPeerThatOnlySendsUpdateItsKey) {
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

TEST_F(TlsSessionTest, ReturnsAfterEachKeyUpdate) {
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

TEST_F(TlsSessionTest, ReportsAnOrderlyClose) {
  SSL_shutdown(client_.get());
  open_at_server(take_client_output());
  EXPECT_EQ(status_, TlsStatus::kClosed);
}

TEST_F(TlsSessionTest, AnswersAModifiedRecordWithAnAlert) {
  std::string bytes = seal_at_client("secret");
  bytes.back() ^= 1;
  EXPECT_EQ(open_at_server(bytes), "");
  EXPECT_EQ(status_, TlsStatus::kFailed);
  read_at_client();
  EXPECT_THAT(take_openssl_error(), testing::HasSubstr("bad record mac"));
}

}  // namespace
}  // namespace privacy_relay
