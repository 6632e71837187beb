#include "verify/verifier.h"

#include "frame/frame.h"

namespace privacy_relay {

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

}  // namespace privacy_relay
