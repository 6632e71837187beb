#include "foundation/security/cipher_provider.h"

#include <gtest/gtest.h>
#include <openssl/provider.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <array>
#include <optional>
#include <vector>

#include "foundation/security/openssl_support.h"
#include "foundation/security/tls_context.h"
#include "support/loopback.h"

namespace privacy_relay {
namespace {

using Bytes = std::vector<std::uint8_t>;
using CipherPointer = Owned<EVP_CIPHER, EVP_CIPHER_free>;
constexpr int kTagBytes = 16;

Bytes generate_bytes(std::size_t byte_count) {
  Bytes bytes(byte_count);
  RAND_bytes(bytes.data(), static_cast<int>(byte_count));
  return bytes;
}

std::string get_provider_name(const EVP_CIPHER* cipher) {
  return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher));
}

// Makes the calls that libssl makes for each record.
class RecordCipher {
 public:
  RecordCipher(const CipherPointer& cipher, const Bytes& key, bool is_encrypting) {
    EXPECT_EQ(EVP_CipherInit_ex(get_context(), cipher.get(), nullptr, key.data(), nullptr, is_encrypting), 1);
  }

  EVP_CIPHER_CTX* get_context() { return context_.get(); }
  bool set_nonce(const Bytes& nonce) {
    return EVP_CipherInit_ex(get_context(), nullptr, nullptr, nullptr, nonce.data(), -1) == 1;
  }
  bool update(std::uint8_t* output, const Bytes& input) {
    int size = 0;
    return EVP_CipherUpdate(get_context(), output, &size, input.data(), static_cast<int>(input.size())) == 1;
  }
  bool finish() {
    int size = 0;
    return EVP_CipherFinal_ex(get_context(), nullptr, &size) == 1;
  }
  bool transfer_tag(int command, std::uint8_t* tag, int byte_count = kTagBytes) {
    return EVP_CIPHER_CTX_ctrl(get_context(), command, byte_count, tag) == 1;
  }

  Bytes seal(const Bytes& nonce, const Bytes& header, Bytes content) {
    Bytes tag(kTagBytes);
    EXPECT_TRUE(set_nonce(nonce) && update(nullptr, header) && update(content.data(), content) && finish() &&
                transfer_tag(EVP_CTRL_AEAD_GET_TAG, tag.data()));
    content.insert(content.end(), tag.begin(), tag.end());
    return content;
  }

  std::optional<Bytes> open(const Bytes& nonce, const Bytes& header, Bytes sealed) {
    Bytes content(sealed.begin(), sealed.end() - kTagBytes);
    const bool is_authentic = set_nonce(nonce) &&
                              transfer_tag(EVP_CTRL_AEAD_SET_TAG, &sealed[content.size()]) &&
                              update(nullptr, header) && update(content.data(), content) && finish();
    return is_authentic ? std::optional(content) : std::nullopt;
  }

 private:
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context_{EVP_CIPHER_CTX_new()};
};

class CipherProviderTest : public testing::Test {
 protected:
  void SetUp() override {
#if defined(__x86_64__)
    if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul")) {
      ASSERT_EQ(get_provider_name(cipher_.get()), "ipsec-mb");
      return;
    }
#endif
    GTEST_SKIP() << "the processor lacks AES-NI";
  }

  CipherPointer cipher_{EVP_CIPHER_fetch(get_tls_library_context(), "AES-128-GCM", kCipherProviderQuery)};
  CipherPointer reference_{EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr)};
  Bytes key_ = generate_bytes(16);
  Bytes nonce_ = generate_bytes(12);
  Bytes header_ = generate_bytes(5);
  Bytes content_ = generate_bytes(100);
  Bytes tag_ = Bytes(kTagBytes);
};

TEST_F(CipherProviderTest, MatchesOpenSslAtEveryRecordSize) {
  RecordCipher reference(reference_, key_, true);
  RecordCipher sender(cipher_, key_, true);
  RecordCipher receiver(cipher_, key_, false);
  for (std::size_t size = 1; size <= SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH; ++size) {
    const Bytes nonce = generate_bytes(12);
    const Bytes content = generate_bytes(size);
    const Bytes sealed = reference.seal(nonce, header_, content);
    ASSERT_EQ(sender.seal(nonce, header_, content), sealed) << size;
    ASSERT_EQ(receiver.open(nonce, header_, sealed), content) << size;
  }
}

TEST_F(CipherProviderTest, RefusesEveryFlippedBit) {
  Bytes sealed = RecordCipher(reference_, key_, true).seal(nonce_, header_, content_);
  RecordCipher receiver(cipher_, key_, false);
  for (Bytes* bytes : {&nonce_, &header_, &sealed}) {
    for (std::size_t bit = 0; bit < 8 * bytes->size(); ++bit) {
      ASSERT_EQ(receiver.open(nonce_, header_, sealed), content_);
      (*bytes)[bit / 8] ^= 1U << bit % 8;
      ASSERT_EQ(receiver.open(nonce_, header_, sealed), std::nullopt);
      (*bytes)[bit / 8] ^= 1U << bit % 8;
    }
  }
}

TEST_F(CipherProviderTest, RequiresANonceForEachMessage) {
  RecordCipher sender(cipher_, key_, true);
  EXPECT_FALSE(sender.update(content_.data(), content_));
  sender.seal(nonce_, header_, content_);
  EXPECT_FALSE(sender.update(content_.data(), content_));
  ASSERT_EQ(EVP_CipherInit_ex(sender.get_context(), nullptr, nullptr, nullptr, nullptr, -1), 1);
  EXPECT_FALSE(sender.update(content_.data(), content_));
}

TEST_F(CipherProviderTest, RefusesContentInTwoPieces) {
  RecordCipher sender(cipher_, key_, true);
  ASSERT_TRUE(sender.set_nonce(nonce_) && sender.update(content_.data(), content_));
  EXPECT_FALSE(sender.update(content_.data(), content_));
  EXPECT_FALSE(sender.finish());
  EXPECT_FALSE(sender.transfer_tag(EVP_CTRL_AEAD_GET_TAG, tag_.data()));
}

TEST_F(CipherProviderTest, RequiresAFullTagForEachMessage) {
  Bytes sealed = RecordCipher(reference_, key_, true).seal(nonce_, header_, content_);
  RecordCipher receiver(cipher_, key_, false);
  ASSERT_EQ(receiver.open(nonce_, header_, sealed), content_);
  Bytes ciphertext(sealed.begin(), sealed.end() - kTagBytes);
  ASSERT_TRUE(receiver.set_nonce(nonce_));
  EXPECT_FALSE(receiver.transfer_tag(EVP_CTRL_AEAD_SET_TAG, &sealed[ciphertext.size()], 8));
  ASSERT_TRUE(receiver.update(nullptr, header_) && receiver.update(ciphertext.data(), ciphertext));
  EXPECT_FALSE(receiver.finish());
  EXPECT_FALSE(receiver.transfer_tag(EVP_CTRL_AEAD_GET_TAG, tag_.data()));
}

TEST_F(CipherProviderTest, LeavesTheDefaultLibraryContextUnchanged) {
  const CipherPointer cipher(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", kCipherProviderQuery));
  EXPECT_EQ(get_provider_name(cipher.get()), "default");
}

// The provider refuses the calls of TLS 1.2, so that handshake fails only if the context selects it.
TEST_F(CipherProviderTest, IsSelectedByTlsContext) {
  const TlsContext context(get_shared_key_directory(), Role::kRelay);
  for (const int version : {TLS1_3_VERSION, TLS1_2_VERSION}) {
    const std::array sessions = {context.create_client_session(Role::kRelay),
                                 context.create_server_session()};
    std::array<BIO*, 2> ends{};
    BIO_new_bio_pair(ends.data(), 0, &ends[1], 0);
    for (const std::size_t index : {0, 1}) {
      SSL_set_bio(sessions.at(index).get(), ends.at(index), ends.at(index));
      SSL_set_min_proto_version(sessions.at(index).get(), version);
      SSL_set_max_proto_version(sessions.at(index).get(), version);
      SSL_set_cipher_list(sessions.at(index).get(), "ECDHE-ECDSA-AES128-GCM-SHA256");
    }
    for (std::size_t step = 0; step < 6; ++step) {
      SSL_do_handshake(sessions.at(step % 2).get());
    }
    EXPECT_EQ(SSL_is_init_finished(sessions[1].get()) == 1, version == TLS1_3_VERSION);
  }
}

}  // namespace
}  // namespace privacy_relay
