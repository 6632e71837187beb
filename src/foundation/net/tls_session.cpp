#include "foundation/net/tls_session.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "foundation/net/record_layer.h"
#include "foundation/security/cipher_provider.h"
#include "foundation/security/openssl_support.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxContentBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// Full content, in records of the smallest size that a client can request, and a KeyUpdate.
constexpr std::size_t kMinFreeBytes = kMaxContentBytes + 1024;

}  // namespace

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "memory cursor");
    BIO_meth_set_read_ex(result, [](BIO* bio, char* data, std::size_t size, std::size_t* byte_count) {
      ByteView* input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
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
      OutputCursor* output = static_cast<TlsSession*>(BIO_get_data(bio))->output_;
      *byte_count = size;
      if (const auto send_record = std::exchange(output->send_only_record, std::nullopt)) {
        (*send_record)({reinterpret_cast<const std::uint8_t*>(data), size});
        return 1;
      }
      if (size > output->get_free_space().size()) {
        return 0;
      }
      std::memcpy(output->get_free_space().data(), data, size);
      output->size += size;
      return 1;
    });
    BIO_meth_set_ctrl(result,
                      [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return result;
  }();
  return method;
}

TlsSession::TlsSession(SslPointer session, std::uint64_t max_records_per_key)
    : session_(std::move(session)),
      secrets_(TrafficSecrets::start_capture(session_.get())),
      max_records_per_key_(max_records_per_key) {
  BIO* bio = BIO_new(get_bio_method());
  check_openssl(bio != nullptr, "create a BIO");
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
  // SSL_read() then returns after each KeyUpdate, so the caller can limit the time that a peer's input takes.
  SSL_clear_mode(session_.get(), SSL_MODE_AUTO_RETRY);
}

TlsSession::TlsSession(TlsSession&& other) noexcept
    : records_(std::move(other.records_)),
      session_(std::move(other.session_)),
      secrets_(std::move(other.secrets_)),
      partial_record_bytes_(other.partial_record_bytes_),
      record_count_(other.record_count_),
      max_records_per_key_(other.max_records_per_key_) {
  BIO_set_data(SSL_get_rbio(session_.get()), this);
}

TlsSession::~TlsSession() = default;

bool TlsSession::has_partial_record() const {
  return records_ ? records_->has_partial_record() : partial_record_bytes_ > 0;
}

int TlsSession::call_library(ByteView& input, OutputCursor& output, const auto& function) {
  input_ = &input;
  output_ = &output;
  const int result = function(session_.get());
  input_ = nullptr;
  output_ = nullptr;
  return result;
}

TlsStatus TlsSession::continue_handshake(ByteView& input, OutputCursor& output) {
  ERR_clear_error();
  const std::size_t input_bytes = input.size();
  const int result = call_library(input, output, SSL_do_handshake);
  if (result == 1) {
    finish_handshake();
    return TlsStatus::kOk;
  }
  if (SSL_get_error(session_.get(), result) != SSL_ERROR_WANT_READ) {
    const auto verification = SSL_get_verify_result(session_.get());
    const TlsStatus status = fail();
    if (verification == X509_V_ERR_APPLICATION_VERIFICATION) {
      error_ = "the peer's certificate does not have the expected role";
    } else if (verification == X509_V_ERR_PERMITTED_VIOLATION) {
      error_ = "the peer's certificate belongs to another cell";
    } else if (verification != X509_V_OK) {
      error_ += fmt::format(": {}", X509_verify_cert_error_string(verification));
    }
    return status;
  }
  handshake_bytes_ += input_bytes - input.size();
  if (handshake_bytes_ > kMaxHandshakeBytes) {
    error_ = fmt::format("the handshake exceeds {} bytes", kMaxHandshakeBytes);
    return TlsStatus::kFailed;
  }
  return TlsStatus::kNeedsInput;
}

void TlsSession::finish_handshake() {
  SSL* session = session_.get();
  SSL_set_app_data(session, nullptr);
  const std::unique_ptr<TrafficSecrets> secrets = std::move(secrets_);
  const bool is_server = SSL_is_server(session) == 1;
  // The RecordLayer counts records from 0, so libssl must not have sent a ticket or read ahead.
  if (secrets && secrets->captured_count == 2 && is_frame_path_role(get_peer_role(session)) &&
      SSL_CIPHER_get_id(SSL_get_current_cipher(session)) == TLS1_3_CK_AES_128_GCM_SHA256 &&
      (!is_server || SSL_get_num_tickets(session) == 0) && SSL_has_pending(session) == 0 &&
      SSL_SESSION_get_max_fragment_length(SSL_get_session(session)) == TLSEXT_max_fragment_length_DISABLED) {
    records_ = std::make_unique<RecordLayer>(*secrets, is_server, max_records_per_key_);
    sealing_key_memory_ = records_->get_sealing_key_memory();
    SSL_free_buffers(session);
  }
}

TlsStatus TlsSession::open_record(ByteView& input, Buffer& plaintext, OutputCursor& output) {
  if (records_) {
    const TlsStatus status = records_->open_record(input, plaintext, output);
    if (status == TlsStatus::kFailed) {
      error_ = records_->get_error();
    }
    return status;
  }
  if (input.empty()) {
    return TlsStatus::kNeedsInput;
  }
  // It holds the whole record, so libssl keeps no plaintext for a later call.
  const std::size_t available_bytes = partial_record_bytes_ + input.size();
  Buffer record = Buffer::allocate(std::min(available_bytes, kMaxContentBytes));
  std::size_t content_bytes = 0;
  const int result = call_library(input, output, [&](SSL* session) {
    return SSL_read_ex(session, record.mutable_view().data(), record.size(), &content_bytes);
  });
  if (result != 1) {
    if ((SSL_get_shutdown(session_.get()) & SSL_RECEIVED_SHUTDOWN) != 0 && ERR_peek_error() == 0) {
      return TlsStatus::kClosed;
    }
    if (SSL_want(session_.get()) != SSL_READING || partial_record_bytes_ + input.size() == available_bytes) {
      return fail();
    }
    if (input.empty()) {
      partial_record_bytes_ = available_bytes;
      return TlsStatus::kNeedsInput;
    }
  }
  partial_record_bytes_ = 0;
  plaintext = record.slice(0, content_bytes);
  return update_keys_if_due(output) ? TlsStatus::kOk : fail();
}

bool TlsSession::seal_records(SendQueue& queue, OutputCursor& output) {
  if (records_) {
    records_->seal_records(queue, output);
    return true;
  }
  if (queue.get_byte_count() > kMaxContentBytes || output.size > 0) {
    output.send_only_record.reset();
  }
  while (queue.get_byte_count() > 0 && output.get_free_space().size() >= kMinFreeBytes) {
    // Joins a message's header and payload, and small messages, in one record.
    const ByteView content = queue.take_bytes(std::min(queue.get_byte_count(), kMaxContentBytes));
    ByteView no_input;
    const int result = call_library(no_input, output, [&](SSL* session) {
      return SSL_write(session, content.data(), static_cast<int>(content.size()));
    });
    if (result <= 0 || !update_keys_if_due(output)) {
      static_cast<void>(fail());
      return false;
    }
    sealing_key_memory_ = get_last_sealing_key_memory();
  }
  return true;
}

// The peer is asked to update its key too, because many implementations never do so by themselves.
bool TlsSession::update_keys_if_due(OutputCursor& output) {
  // libssl refuses an update while it has read only a part of a handshake message.
  if (++record_count_ < max_records_per_key_ || SSL_is_init_finished(session_.get()) != 1) {
    return true;
  }
  record_count_ = 0;
  ByteView no_input;
  return SSL_key_update(session_.get(), SSL_KEY_UPDATE_REQUESTED) == 1 &&
         call_library(no_input, output, SSL_do_handshake) == 1;
}

void TlsSession::seal_close_notification(OutputCursor& output) {
  ByteView no_input;
  if (records_) {
    records_->seal_close_notification(output);
  } else if (call_library(no_input, output, SSL_shutdown) < 0) {
    ERR_clear_error();
  }
}

TlsStatus TlsSession::fail() {
  error_ = take_openssl_error();
  return TlsStatus::kFailed;
}

}  // namespace privacy_relay
