#include "foundation/net/record_layer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/ssl.h>

namespace privacy_relay {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

std::unique_ptr<TrafficKey> create_peer_key() {
  return std::make_unique<TrafficKey>(TrafficSecret{});
}

// Authentic records that OpenSSL does not produce. Every secret is zero. tls_session_test.cpp has the
// tests against OpenSSL.
class RecordLayerTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!TrafficKey::is_supported()) {
      GTEST_SKIP() << "the processor lacks AES-NI, so libssl protects every record";
    }
    peer_key_ = create_peer_key();
    server_.emplace(TrafficSecrets{}, true, TlsSession::kMaxRecordsPerKey);
    client_.emplace(TrafficSecrets{}, false, TlsSession::kMaxRecordsPerKey);
  }

  void append_record(std::uint8_t content_type, std::string content, std::size_t padding_bytes = 0) {
    content += static_cast<char>(content_type) + std::string(padding_bytes, '\0');
    const std::size_t sealed_bytes = content.size() + TrafficKey::kTagBytes;
    std::vector<std::uint8_t> record = {SSL3_RT_APPLICATION_DATA, 3, 3,
                                        static_cast<std::uint8_t>(sealed_bytes >> 8U),
                                        static_cast<std::uint8_t>(sealed_bytes)};
    record.insert(record.end(), content.begin(), content.end());
    record.resize(SSL3_RT_HEADER_LENGTH + sealed_bytes);
    peer_key_->start_sealing(ByteView(record).first(SSL3_RT_HEADER_LENGTH));
    peer_key_->finish_sealing(MutableByteView(record).subspan(SSL3_RT_HEADER_LENGTH, content.size()));
    ciphertext_ += to_string_view(record);
  }

  void append_key_update() {
    append_record(SSL3_RT_HANDSHAKE, key_update_);
    peer_key_->update_secret();
  }

  // Passes the appended records as one read, and returns the first status other than kOk.
  TlsStatus open_records(RecordLayer& records) {
    const std::string ciphertext = std::exchange(ciphertext_, {});
    ByteView input = to_bytes(ciphertext);
    Buffer plaintext;
    std::array<std::uint8_t, 64> storage{};
    OutputCursor output{storage};
    TlsStatus status{};
    while ((status = records.open_record(input, plaintext, output)) == TlsStatus::kOk) {
      text_ += to_string_view(plaintext.view());
    }
    return status;
  }

  void expect_failure(RecordLayer& records, const std::string& expected_error) {
    EXPECT_EQ(open_records(records), TlsStatus::kFailed);
    EXPECT_THAT(records.get_error(), HasSubstr(expected_error));
  }

  const std::string key_update_ = "\x18\0\0\1\0"s;
  const std::string empty_ticket_ = "\4\0\0\0"s;
  std::unique_ptr<TrafficKey> peer_key_;
  std::optional<RecordLayer> server_;
  std::optional<RecordLayer> client_;
  std::string ciphertext_;
  std::string text_;
};

TEST_F(RecordLayerTest, LimitsKeyUpdatesPerReadDespiteInterleavedData) {
  for (int count = 0; count < 100; ++count) {
    append_key_update();
    append_record(SSL3_RT_APPLICATION_DATA, "x");
  }
  expect_failure(*server_, "KeyUpdate");
  EXPECT_EQ(text_.size(), RecordLayer::kMaxKeyUpdatesPerRead);
}

TEST_F(RecordLayerTest, AcceptsAnyNumberOfKeyUpdatesAndEmptyRecordsOverTime) {
  for (int count = 0; count < 100; ++count) {
    append_key_update();
    append_record(SSL3_RT_APPLICATION_DATA, "", 100);
    append_record(SSL3_RT_APPLICATION_DATA, "x");
    ASSERT_EQ(open_records(*server_), TlsStatus::kNeedsInput);
  }
  EXPECT_EQ(text_.size(), 100);
}

TEST_F(RecordLayerTest, LimitsConsecutiveRecordsWithoutDataAcrossReads) {
  for (int count = 0; count < RecordLayer::kMaxRecordsWithoutData; ++count) {
    count % 2 == 0 ? append_key_update() : append_record(SSL3_RT_APPLICATION_DATA, "", 16'384);
    ASSERT_EQ(open_records(*server_), TlsStatus::kNeedsInput);
  }
  append_record(SSL3_RT_APPLICATION_DATA, "");
  expect_failure(*server_, "without application data");
}

TEST_F(RecordLayerTest, OnlyAClientAcceptsSessionTickets) {
  append_record(SSL3_RT_HANDSHAKE, empty_ticket_ + empty_ticket_.substr(0, 1));
  append_record(SSL3_RT_HANDSHAKE, empty_ticket_.substr(1));
  append_record(SSL3_RT_APPLICATION_DATA, "x");
  const std::string ciphertext = ciphertext_;
  expect_failure(*server_, "unexpected handshake message");
  ciphertext_ = ciphertext;
  EXPECT_EQ(open_records(*client_), TlsStatus::kNeedsInput);
  EXPECT_EQ(text_, "x");
}

TEST_F(RecordLayerTest, UserCanceledBeforeCloseNotifyIsAnOrderlyClose) {
  append_record(SSL3_RT_ALERT, {SSL3_AL_WARNING, SSL_AD_USER_CANCELLED});
  append_record(SSL3_RT_ALERT, {SSL3_AL_WARNING, SSL3_AD_CLOSE_NOTIFY});
  EXPECT_EQ(open_records(*server_), TlsStatus::kClosed);
}

TEST_F(RecordLayerTest, RefusesInvalidRecords) {
  const std::vector<std::tuple<std::uint8_t, std::string, std::string>> cases = {
      {SSL3_RT_APPLICATION_DATA, std::string(16'385, 'x'), "invalid record"},
      {0, "", "content type 0"},
      {SSL3_RT_CHANGE_CIPHER_SPEC, "\1", "content type 20"},
      {SSL3_RT_HANDSHAKE, "", "content type 22"},
      {SSL3_RT_ALERT, "\1", "content type 21"},
      {SSL3_RT_ALERT, {SSL3_AL_WARNING, SSL_AD_INTERNAL_ERROR}, "internal error"},
      {SSL3_RT_HANDSHAKE, key_update_ + key_update_, "unexpected handshake message"},
      {SSL3_RT_HANDSHAKE, "\x18\0\0\1\2"s, "KeyUpdate"},
      {SSL3_RT_HANDSHAKE, "\x0d\0\0\0"s, "unexpected handshake message of type 13"}};
  for (const auto& [content_type, content, expected_error] : cases) {
    peer_key_ = create_peer_key();
    RecordLayer records({}, false, TlsSession::kMaxRecordsPerKey);
    append_record(content_type, content);
    expect_failure(records, expected_error);
  }
  EXPECT_EQ(text_, "");
}

TEST_F(RecordLayerTest, RefusesDataInsideAHandshakeMessage) {
  append_record(SSL3_RT_HANDSHAKE, key_update_.substr(0, 2));
  append_record(SSL3_RT_APPLICATION_DATA, "x");
  expect_failure(*server_, "content type 23");
}

TEST_F(RecordLayerTest, NoModifiedOrTruncatedInputYieldsPlaintext) {
  append_record(SSL3_RT_APPLICATION_DATA, "secret");
  const std::string record = ciphertext_;
  for (std::size_t bit_index = 0; bit_index < 8 * record.size(); ++bit_index) {
    std::string modified = record;
    modified[bit_index / 8] = static_cast<char>(modified[bit_index / 8] ^ (1 << (bit_index % 8)));
    for (const std::string& input : {modified, record.substr(0, bit_index / 8)}) {
      RecordLayer records({}, true, TlsSession::kMaxRecordsPerKey);
      ciphertext_ = input;
      open_records(records);
      ASSERT_EQ(text_, "") << bit_index;
    }
  }
  for (const char byte : record + record) {
    ciphertext_ = byte;
    if (open_records(*server_) == TlsStatus::kFailed) {
      break;
    }
  }
  EXPECT_EQ(text_, "secret");
}

}  // namespace
}  // namespace privacy_relay
