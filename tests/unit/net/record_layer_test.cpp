#include "net/record_layer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <optional>

#include "net/tls_session.h"
#include "support/loopback.h"

namespace privacy_relay {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kRecordsPerKey = 3;

std::string make_text(std::size_t size) {
  std::string text(size, '\0');
  for (std::size_t index = 0; index + 2 < size; ++index) {
    text[index] = static_cast<char>(index * 7 + size);
  }
  return text;  // It ends with zeros, which must not be taken for padding.
}

// The peer is an unmodified OpenSSL session. By default it is the server, and sends session tickets.
class RecordLayerTest : public testing::TestWithParam<CipherLibrary> {
 protected:
  void SetUp() override {
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_num_tickets(peer_.get(), 2);
    ASSERT_EQ(SSL_set_session_id_context(peer_.get(), to_bytes("test").data(), 4), 1);
    TlsSession handshake(context_.create_client_session(Role::kRelay));
    for (const TlsStatus expected : {TlsStatus::kNeedsInput, TlsStatus::kOk}) {
      const std::string bytes = take_peer_output();
      ByteView input = to_bytes(bytes);
      OutputCursor output{storage_};
      ASSERT_EQ(handshake.continue_handshake(input, output), expected);
      feed_peer(output.get_content());
      SSL_do_handshake(peer_.get());
    }
    ASSERT_EQ(SSL_is_init_finished(peer_.get()), 1);
    parameters_ = handshake.get_parameters();
    records_.emplace(GetParam(), parameters_, kRecordsPerKey);
  }

  void feed_peer(ByteView bytes) {
    BIO_write(SSL_get_rbio(peer_.get()), bytes.data(), static_cast<int>(bytes.size()));
  }

  std::string take_peer_output() {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(peer_.get())), '\0');
    BIO_read(SSL_get_wbio(peer_.get()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  void write_from_peer(const std::string& text) {
    ASSERT_EQ(SSL_write(peer_.get(), text.data(), static_cast<int>(text.size())), text.size());
  }

  // Returns the plaintext up to the first status other than kOk, which is kept in `status_`.
  std::string open_records(RecordLayer& records, const std::string& bytes) {
    std::string text;
    Buffer plaintext;
    for (ByteView input = to_bytes(bytes);
         (status_ = records.open_record(input, plaintext)) == TlsStatus::kOk;) {
      text += to_string_view(plaintext.view());
    }
    return text;
  }

  // Returns the message body as OpenSSL decrypts it.
  std::string send_to_peer(const std::string& body) {
    SendQueue queue;
    queue.push_message(MessageType::kPing, {}, Buffer::copy_from(to_bytes(body)));
    OutputCursor output{storage_};
    records_->seal_records(queue, output);
    feed_peer(output.get_content());
    std::string text;
    for (std::size_t size = 0; SSL_read_ex(peer_.get(), storage_.data(), storage_.size(), &size) == 1;) {
      text += to_string_view(ByteView(storage_).first(size));
    }
    return text.substr(sizeof(MessageHeader));
  }

  TlsContext context_{get_shared_key_directory(), Role::kRelay};
  SslPointer peer_ = context_.create_server_session();
  std::vector<std::uint8_t> storage_ = std::vector<std::uint8_t>(1 << 20);
  SessionParameters parameters_;
  std::optional<RecordLayer> records_;
  TlsStatus status_{};
};

TEST_P(RecordLayerTest, ExchangesEverySizeWithOpenSslAcrossKeyUpdates) {
  std::vector<std::size_t> sizes = {12'556, 16'375, 16'376, 16'377, 16'384, 16'385, 200'000};
  for (std::size_t size = 1; size < 1600; ++size) {
    sizes.push_back(size);
  }
  int update_count = 0;
  SSL_set_msg_callback_arg(peer_.get(), &update_count);
  SSL_set_msg_callback(peer_.get(),
                       [](int is_writing, int, int type, const void*, std::size_t, SSL*, void* count) {
                         *static_cast<int*>(count) += is_writing == 0 && type == SSL3_RT_HANDSHAKE ? 1 : 0;
                       });
  for (const std::size_t size : sizes) {
    const std::string text = make_text(size);
    ASSERT_TRUE(send_to_peer(text) == text) << size;
    write_from_peer(text);
    ASSERT_TRUE(open_records(*records_, take_peer_output()) == text) << size;
  }
  EXPECT_GE(update_count, sizes.size() / kRecordsPerKey);
}

TEST_P(RecordLayerTest, FollowsKeyUpdatesOfThePeerAndRemovesPadding) {
  SSL_set_block_padding(peer_.get(), 512);
  for (const int type : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer_.get(), type), 1);
    write_from_peer(make_text(100));
    EXPECT_EQ(open_records(*records_, take_peer_output()), make_text(100));
    EXPECT_EQ(send_to_peer("answer"), "answer");
  }
}

TEST_P(RecordLayerTest, NoModifiedOrTruncatedInputYieldsPlaintext) {
  write_from_peer("secret");
  const std::string bytes = take_peer_output();
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string modified = bytes;
    modified[index] ^= 1;
    for (const std::string& input : {modified, bytes.substr(0, index)}) {
      RecordLayer records(GetParam(), parameters_);
      ASSERT_EQ(open_records(records, input), "") << index;
    }
  }
  EXPECT_EQ(open_records(*records_, bytes), "secret");
}

TEST_P(RecordLayerTest, RefusesAReplayedRecord) {
  open_records(*records_, take_peer_output());
  write_from_peer("once");
  const std::string bytes = take_peer_output();
  EXPECT_EQ(open_records(*records_, bytes + bytes), "once");
  EXPECT_EQ(status_, TlsStatus::kFailed);
  EXPECT_THAT(records_->get_error(), HasSubstr("authentication"));
}

TEST_P(RecordLayerTest, ExchangesCloseNotifications) {
  SSL_shutdown(peer_.get());
  open_records(*records_, take_peer_output());
  EXPECT_EQ(status_, TlsStatus::kClosed);
  OutputCursor output{storage_};
  records_->seal_close_notification(output);
  feed_peer(output.get_content());
  EXPECT_EQ(SSL_shutdown(peer_.get()), 1);
}

// The record layer is the server, on a session that is configured to send tickets.
class ServerRecordLayerTest : public RecordLayerTest {
 protected:
  void SetUp() override {
    peer_ = context_.create_client_session(Role::kRelay);
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    ASSERT_EQ(SSL_set_tlsext_max_fragment_length(peer_.get(), TLSEXT_max_fragment_length_1024), 1);
    SslPointer session = context_.create_server_session();
    ASSERT_EQ(SSL_set_session_id_context(session.get(), to_bytes("test").data(), 4), 1);
    TlsSession handshake(std::move(session));
    for (const TlsStatus expected : {TlsStatus::kNeedsInput, TlsStatus::kOk}) {
      // The second call completes the client's handshake, and appends a record to its Finished message.
      static_cast<void>(SSL_write(peer_.get(), "early", 5));
      const std::string bytes = take_peer_output();
      ByteView input = to_bytes(bytes);
      OutputCursor output{storage_};
      ASSERT_EQ(handshake.continue_handshake(input, output), expected);
      feed_peer(output.get_content());
      remaining_input_ = to_string_view(input);
    }
    records_.emplace(GetParam(), handshake.get_parameters());
  }

  std::string remaining_input_;
};

TEST_P(ServerRecordLayerTest, OpensARecordThatArrivedWithTheFinishedMessage) {
  EXPECT_EQ(open_records(*records_, remaining_input_), "early");
}

TEST_P(ServerRecordLayerTest, UsesNoNonceOfOpenSslAndObeysMaxFragmentLength) {
  EXPECT_EQ(BIO_ctrl_pending(SSL_get_rbio(peer_.get())), 0);
  EXPECT_TRUE(send_to_peer(make_text(1000)) == make_text(1000));
}

INSTANTIATE_TEST_SUITE_P(Libraries, ServerRecordLayerTest, testing::Values(CipherLibrary::kFastest));
INSTANTIATE_TEST_SUITE_P(Libraries, RecordLayerTest,
                         testing::Values(CipherLibrary::kFastest, CipherLibrary::kOpenSsl));

}  // namespace
}  // namespace privacy_relay
