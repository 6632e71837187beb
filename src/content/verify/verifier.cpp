#include "content/verify/verifier.h"

#include "content/frame/frame.h"
#include "content/frame/patch.h"

namespace privacy_relay::verify {

AttemptResult assemble_result(const ResultHeader& header, const Buffer& body, const Buffer& payload) {
  if (header.status != ResultStatus::kPatch) {
    return {.binding = header.binding, .output = body};
  }
  std::optional<PatchedFrame> patched = apply_patch(payload.view(), body.view());
  if (!patched) {
    return {.binding = header.binding};
  }
  return {.binding = header.binding,
          .output = std::move(patched->frame),
          .output_hash = patched->hash,
          .patch_regions = std::move(patched->regions)};
}

VerifiedFrame Verifier::accept_output(const Binding& binding, Buffer output, const ChangedRegions& regions,
                                      std::optional<Hash128> output_hash,
                                      std::shared_ptr<const Disclosure> disclosure) {
  const Hash128 hash = output_hash ? *output_hash : compute_hash(output.view());
  return {binding, VerifiedPayload(std::move(output)), hash, regions, std::move(disclosure)};
}

Verification Verifier::bind_payload(StreamId stream, SequenceNumber sequence, Buffer payload,
                                    FacePointer face) const {
  const Binding binding{.stream = stream,
                        .sequence = sequence,
                        .input_hash = compute_hash(payload.view()),
                        .face_version = face->version,
                        .transform_version = get_transform_version()};
  return {.binding = binding, .payload = std::move(payload), .face = std::move(face)};
}

bool Verifier::is_canary_correct(const Verification& canary, const Binding& claimed,
                                 const Buffer& output) const {
  return claimed == canary.binding &&
         to_string_view(output.view()) == to_string_view(canary.expected_output.view());
}

}  // namespace privacy_relay::verify
