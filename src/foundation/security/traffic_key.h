// The keys of TLS_AES_128_GCM_SHA256 after libssl's handshake (RFC 8446, sections 5.3 and 7). The cipher is
// that of Intel's IPsec multi-buffer library, and the key derivation is OpenSSL's.
#pragma once

#include <openssl/types.h>

#include <array>
#include <memory>

#include "protocol/runtime.h"

namespace privacy_relay {

// A RecordLayer protects only the connections between two nodes with these roles.
[[nodiscard]] constexpr bool is_frame_path_role(Role role) {
  return role == Role::kRelay || role == Role::kWorker || role == Role::kGateway;
}

using TrafficSecret = std::array<std::uint8_t, 32>;

// Receives the first application traffic secrets of a session.
struct TrafficSecrets {
  // Call it before any session of `context` is created.
  static void enable_capture(SSL_CTX* context);
  // Returns null unless enable_capture() applies to `session`, and the processor has AES-NI. The result must
  // exist until the handshake has ended.
  [[nodiscard]] static std::unique_ptr<TrafficSecrets> start_capture(SSL* session);

  ~TrafficSecrets();

  TrafficSecret reading{};
  TrafficSecret writing{};
  int captured_count = 0;
};

// The key and the record counter of one direction. It either seals or opens. Requires AES-NI.
class TrafficKey {
 public:
  static constexpr std::size_t kTagBytes = 16;

  [[nodiscard]] static bool is_supported();

  explicit TrafficKey(const TrafficSecret& secret);
  ~TrafficKey();

  // One record is start_sealing(), any number of seal_fragment() and finish_sealing(). `ciphertext` may equal
  // plaintext.data().
  void start_sealing(ByteView header);
  void seal_fragment(ByteView plaintext, std::uint8_t* ciphertext);
  // `content` is the last fragment. It is encrypted in place, and followed by the tag.
  void finish_sealing(MutableByteView content);

  // `sealed` is the ciphertext and the tag. If it returns false, `plaintext` must not be used.
  [[nodiscard]] bool open_record(ByteView header, ByteView sealed, std::uint8_t* plaintext);

  // Advances to the next generation, as a KeyUpdate message announces.
  void update_secret();
  // For prefetching.
  [[nodiscard]] ByteView get_memory() const;

 private:
  struct State;

  void derive_key();

  // It also makes the class move-only. A copy would repeat nonces.
  std::unique_ptr<State> state_;
};

}  // namespace privacy_relay
