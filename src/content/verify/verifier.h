// The interface between dispatch and the checks that P1 depends on.
#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <vector>

#include "content/frame/patch.h"
#include "content/verify/verified_frame.h"
#include "foundation/base/face.h"

namespace privacy_relay {
struct RecognitionJob;
}

namespace privacy_relay::verify {

struct PictureState;

// The worker at the other end of the authenticated connection that a result arrived on.
struct ResultSource {
  std::uint64_t worker_incarnation = 0;
  std::uint64_t failure_domain_hash = 0;
};

// One worker's answer to an attempt.
struct AttemptResult {
  Binding binding;  // As the worker repeated it.
  Buffer output;
  ResultSource source;
  TimePoint start_time;                // When the attempt got a slot, on the relay's clock.
  std::optional<Hash128> output_hash;  // If the relay has computed it already.
  std::optional<PatchRegions> patch_regions;
};

// Returns the output of a result with status kOk or kPatch, in the fields `binding`, `output`,
// `output_hash` and `patch_regions`. An invalid patch yields an empty output, which no verifier accepts.
// `payload` is what the worker received.
[[nodiscard]] AttemptResult assemble_result(const ResultHeader& header, const Buffer& body,
                                            const Buffer& payload);

// A result that is plausible alone and awaits the agreement of other workers.
struct Vote {
  ResultSource source;
  TimePoint start_time;
  Buffer output;
  std::uint8_t group = 0;  // The index of the first vote with an equal output.
  bool is_outvoted = false;
  bool has_canary = false;  // Its worker has passed a canary that it received after this frame.
};

// The first result of a frame in which only the two copies of the input differ.
struct Discrepancy {
  enum class State : std::uint8_t {
    kUnjudged,     // Its stream's input has caused one before, so it awaits the next result.
    kWorkerFault,  // It has been counted as one.
    kInputFault,   // Another failure domain has returned the same bytes. The frame is black.
  };

  ResultSource source;
  Buffer output;
  State state = State::kUnjudged;
};

// The verification state of one frame or canary. Dispatch reads `binding`, `payload` and `face`; the other
// fields belong to the verifier.
struct Verification {
  Binding binding;
  Buffer payload;  // What workers receive, such as the input with decoys.
  FacePointer face;
  Buffer input;                   // The published frame or a canary's picture, if `payload` may differ.
  Hash128 input_hash;             // Of `input`.
  std::uint64_t secret_seed = 0;  // Determines decoys and canary content.
  std::uint64_t start_index = 0;  // FaultMonitor::get_result_count() when the frame was prepared.
  Buffer expected_output;         // For a canary.
  absl::InlinedVector<Vote, 2> votes;
  std::optional<Discrepancy> discrepancy;
  std::shared_ptr<const RecognitionJob> recognition;  // Of a raw picture's candidates for the creator.
  std::shared_ptr<const PictureState> picture;        // Of a picture or a thumbnail, but not of a canary.

  // Sets Vote::has_canary. Call it once the worker has both voted and passed such a canary.
  void record_own_canary(std::uint64_t worker_incarnation) {
    for (Vote& vote : votes) {
      vote.has_canary |= vote.source.worker_incarnation == worker_incarnation;
    }
  }
};

// What a frame still needs, if all further results are correct.
struct Demand {
  // 0 if no result would help. Dispatch then polls release_frame() until the deadline.
  std::uint32_t result_count = 1;
  // The results that the frame needs in all if none is wrong. They are exempt from the retry budget.
  std::uint32_t quorum_size = 1;
  // The frame may stay held until a canary that starts after its attempts has passed verify_result().
  bool needs_canary = false;
  // The frame needs Verification::record_own_canary(), so it cannot share a canary with other frames.
  bool needs_own_canary = false;
};

struct Verdict {
  std::optional<VerifiedFrame> frame;
  // Workers now known to have returned a wrong result for this frame: the source of this result, or
  // earlier ones that are outvoted.
  std::vector<std::uint64_t> wrong_worker_incarnations;
};

// Verifies the results of one transform version. One instance belongs to one thread.
class Verifier {
 public:
  virtual ~Verifier() = default;

  [[nodiscard]] virtual TransformVersion get_transform_version() const = 0;

  // The quorum that frames will need if the current rate of faults lasts, or 0 if it is the usual one.
  [[nodiscard]] virtual std::uint32_t predict_raised_quorum_size() const { return 0; }

  // False if no result could confirm the valid frame `input`, which must then not be dispatched.
  [[nodiscard]] virtual bool can_verify_frame(ByteView /*input*/) const { return true; }
  // `input` must be a valid frame. `secret_seed` must be unpredictable to workers.
  [[nodiscard]] virtual Verification prepare_frame(StreamId stream, SequenceNumber sequence, Buffer input,
                                                   FacePointer face, std::uint64_t secret_seed) = 0;
  // Results that count together must come from at least two failure domains.
  [[nodiscard]] virtual Demand get_demand(const Verification& verification) const = 0;
  [[nodiscard]] virtual Verdict verify_result(Verification& verification, const AttemptResult& result) = 0;
  // Returns a frame that verify_result() held back, once it may be emitted.
  // `is_near_deadline` waives waiting times but no evidence.
  [[nodiscard]] virtual std::optional<VerifiedFrame> release_frame(const Verification& /*verification*/,
                                                                   TimePoint /*now*/,
                                                                   bool /*is_near_deadline*/) {
    return std::nullopt;
  }

  // True if a frame without a reference face would not reveal a worker that uses another one.
  [[nodiscard]] virtual bool needs_reference() const { return false; }
  // True if workers must never receive a reference face.
  [[nodiscard]] virtual bool is_reference_secret() const { return false; }

  // Returns a random reference face that the transform accepts.
  [[nodiscard]] virtual std::string create_canary_reference(std::uint64_t seed) = 0;
  // Creates a random frame with a known answer that shows `face` and strangers.
  [[nodiscard]] virtual Verification prepare_canary(StreamId stream, SequenceNumber sequence,
                                                    FacePointer face, std::uint64_t secret_seed) = 0;
  // Creates a canary that follows a frame with `face`, and whose result goes to verify_result().
  [[nodiscard]] virtual Verification prepare_hold_canary(StreamId stream, SequenceNumber sequence,
                                                         FacePointer face, std::uint64_t secret_seed) {
    return prepare_canary(stream, sequence, std::move(face), secret_seed);
  }
  // By default the output must equal `canary.expected_output`.
  [[nodiscard]] virtual bool is_canary_correct(const Verification& canary, const Binding& claimed,
                                               const Buffer& output) const;

 protected:
  // Returns a Verification whose `binding`, `payload` and `face` are set.
  [[nodiscard]] Verification bind_payload(StreamId stream, SequenceNumber sequence, Buffer payload,
                                          FacePointer face) const;
  // `output` must have no other writer. `output_hash` is computed if it is absent.
  [[nodiscard]] static VerifiedFrame accept_output(const Binding& binding, Buffer output,
                                                   const ChangedRegions& regions = {},
                                                   std::optional<Hash128> output_hash = std::nullopt,
                                                   std::shared_ptr<const Disclosure> disclosure = nullptr);
  [[nodiscard]] static Verdict reject_result(const AttemptResult& result) {
    return {.wrong_worker_incarnations = {result.source.worker_incarnation}};
  }
};

}  // namespace privacy_relay::verify
