// The interface between dispatch and the checks that P1 depends on.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>

#include "base/face.h"
#include "verify/verified_frame.h"

namespace privacy_relay {

// The worker at the other end of the authenticated connection that a result arrived on.
struct ResultSource {
  std::uint64_t worker_incarnation = 0;
  std::uint64_t failure_domain_hash = 0;
};

// A result that is plausible alone and awaits the agreement of another worker.
struct Vote {
  ResultSource source;
  Hash128 output_hash;
  Buffer output;  // Empty for a hash-only result.
};

// The verification state of one frame or canary. Dispatch reads `binding`, `payload` and `face`.
struct Verification {
  Binding binding;
  Buffer payload;  // What workers receive: the input, with decoys if the verifier adds them.
  FacePointer face;
  Dimensions input_dimensions;    // For the witness verifier: of the input without decoys.
  Hash128 input_hash;             // For the witness verifier: of the input without decoys.
  std::uint64_t secret_seed = 0;  // Determines decoys and canary content.
  Buffer expected_output;         // For a canary.
  absl::InlinedVector<Vote, 2> votes;
};

// The results that a frame still needs, if all of them are correct.
struct Demand {
  std::uint32_t result_count = 1;
  bool needs_output = true;  // At least one must carry the output, not only its hash.
};

struct Judgment {
  std::optional<VerifiedFrame> frame;
  // Workers now known to have returned a wrong result for this frame: the source of this result, or
  // earlier ones that are outvoted.
  absl::InlinedVector<std::uint64_t, 2> wrong_worker_incarnations;
};

// Verifies the results of one transform version. One instance belongs to one thread.
class Verifier {
 public:
  virtual ~Verifier() = default;

  [[nodiscard]] virtual TransformVersion get_transform_version() const = 0;

  // `input` must be a valid frame. `secret_seed` must be unpredictable to workers.
  [[nodiscard]] virtual Verification prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                                   FacePointer face, std::uint64_t secret_seed) = 0;
  // Results that count together must come from different failure domains.
  [[nodiscard]] virtual Demand get_demand(const Verification& verification) const = 0;
  // `claimed` is the binding in the result; `is_hash_only` is what the attempt requested.
  [[nodiscard]] virtual Judgment verify_result(Verification& verification, const Binding& claimed,
                                               const Buffer& output, bool is_hash_only,
                                               const ResultSource& source) = 0;

  // True if a frame without a reference face would not reveal a worker that uses another one.
  [[nodiscard]] virtual bool needs_reference() const { return false; }

  // Returns a random reference face that the transform accepts.
  [[nodiscard]] virtual std::string create_canary_reference(std::uint64_t seed) = 0;
  // Creates a random frame with a known answer that shows `face` and strangers.
  [[nodiscard]] virtual Verification prepare_canary(StreamId stream, SequenceNumber sequence,
                                                    FacePointer face, std::uint64_t secret_seed) = 0;
  [[nodiscard]] static bool is_canary_correct(const Verification& canary, const Binding& claimed,
                                              const Buffer& output);

 protected:
  [[nodiscard]] static VerifiedFrame accept_output(const Binding& binding, Buffer output) {
    return {binding, std::move(output)};
  }
};

}  // namespace privacy_relay
