#include "net/tls_handshake.h"

#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "security/openssl_support.h"

namespace privacy_relay {

const BIO_METHOD* TlsHandshake::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "memory cursor");
    BIO_meth_set_read_ex(result, [](BIO* bio, char* data, std::size_t size, std::size_t* byte_count) {
      ByteView* input = static_cast<TlsHandshake*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input->empty()) {
        BIO_set_retry_read(bio);
        return 0;
      }
      *byte_count = std::min(size, input->size());
      std::memcpy(data, input->data(), *byte_count);
      *input = input->subspan(*byte_count);
      return 1;
    });
    BIO_meth_set_write_ex(result, [](BIO* bio, const char* data, std::size_t size, std::size_t* byte_count) {
      OutputCursor* output = static_cast<TlsHandshake*>(BIO_get_data(bio))->output_;
      if (size > output->get_free_space().size()) {
        return 0;
      }
      std::memcpy(output->get_free_space().data(), data, size);
      output->size += size;
      *byte_count = size;
      return 1;
    });
    BIO_meth_set_ctrl(result,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

TlsHandshake::TlsHandshake(SslPointer session)
    : session_(std::move(session)), on_secret_([this](std::string_view line) { record_secret(line); }) {
  BIO* bio = BIO_new(get_bio_method());
  check_openssl(bio != nullptr, "create a BIO");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  set_secret_callback(session_.get(), on_secret_);
  parameters_.is_server = SSL_is_server(session_.get()) == 1;
  // The RecordLayer counts from 0. OpenSSL would seal a ticket with the same key, and a nonce would repeat.
  check_openssl(SSL_set_num_tickets(session_.get(), 0) == 1, "disable session tickets");
  SSL_set_read_ahead(session_.get(), 0);
}

TlsHandshake::~TlsHandshake() {
  OPENSSL_cleanse(&parameters_, sizeof(parameters_));
}

TlsStatus TlsHandshake::continue_handshake(ByteView& input, OutputCursor& output) {
  ERR_clear_error();
  input_ = &input;
  output_ = &output;
  const int result = SSL_do_handshake(session_.get());
  input_ = nullptr;
  output_ = nullptr;
  if (result == 1) {
    if (secret_count_ == 2 && SSL_has_pending(session_.get()) == 0 &&
        SSL_CIPHER_get_id(SSL_get_current_cipher(session_.get())) == TLS1_3_CK_AES_128_GCM_SHA256) {
      const std::uint8_t length_code = SSL_SESSION_get_max_fragment_length(SSL_get_session(session_.get()));
      if (length_code >= TLSEXT_max_fragment_length_512 && length_code <= TLSEXT_max_fragment_length_4096) {
        parameters_.max_content_bytes = std::size_t{256} << length_code;
      }
      return TlsStatus::kOk;
    }
    error_ = "OpenSSL did not hand over the session";
  } else if (SSL_get_error(session_.get(), result) == SSL_ERROR_WANT_READ) {
    return TlsStatus::kNeedsInput;
  } else {
    error_ = describe_failure();
  }
  return TlsStatus::kFailed;
}

void TlsHandshake::record_secret(std::string_view line) {
  const bool is_from_server = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_from_server && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) {
    return;
  }
  TrafficSecret& secret =
      is_from_server == parameters_.is_server ? parameters_.writing_secret : parameters_.reading_secret;
  std::size_t size = 0;
  if (OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, &line[line.rfind(' ') + 1], '\0') == 1 &&
      size == secret.size()) {
    ++secret_count_;
  }
}

std::string TlsHandshake::describe_failure() const {
  const std::string error = take_openssl_error();
  const auto verification = SSL_get_verify_result(session_.get());
  if (verification == X509_V_ERR_APPLICATION_VERIFICATION) {
    return "the peer's certificate does not have the expected role";
  }
  return verification == X509_V_OK ? error : error + ": " + X509_verify_cert_error_string(verification);
}

}  // namespace privacy_relay
