#pragma once

#include <optional>

#include "content/verify/verifier.h"
#include "protocol/runtime.h"

namespace privacy_relay::dispatch {

struct Canary {
  std::uint64_t seed = 0;
  verify::Verification verification;
};

// Hashes a canary with fixed seeds, its reference face and its expected output. Relays that agree on it
// compute canaries alike.
[[nodiscard]] std::uint64_t compute_canary_fingerprint(verify::Verifier& verifier);

// Creates and checks the canaries of one transform version, and tests this relay's ability to do both.
class CanarySource {
 public:
  // Verifier::prepare_canary() must depend only on its arguments.
  CanarySource(Runtime& runtime, verify::Verifier& verifier);

  [[nodiscard]] const Face& get_face() const { return *face_; }
  [[nodiscard]] Canary create_canary(SequenceNumber sequence, std::uint64_t seed) const;
  // Returns true if the answer is correct. The first such answer becomes the known answer of the self-test.
  [[nodiscard]] bool check_answer(const Canary& canary, const Binding& claimed, const Buffer& output);
  [[nodiscard]] bool has_known_answer() const { return known_answer_.has_value(); }
  // Call it with an answer that was wrong. It creates both canaries again from their seeds, and returns true
  // if `canary` is unchanged, its answer is still wrong, and any known answer is still correct. After a
  // failure it returns false for a minute, because an intermittent fault passes some self-tests.
  [[nodiscard]] bool run_self_test(const Canary& canary, const Binding& claimed, const Buffer& output);

 private:
  struct KnownAnswer {
    std::uint64_t seed = 0;
    Binding binding;
    Buffer output;
  };

  const Runtime& runtime_;
  verify::Verifier& verifier_;
  FacePointer face_;
  std::optional<KnownAnswer> known_answer_;
  TimePoint failure_time_ = TimePoint::min();  // Of the last self-test that found a fault.
};

}  // namespace privacy_relay::dispatch
