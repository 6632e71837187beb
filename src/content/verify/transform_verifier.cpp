#include "content/verify/transform_verifier.h"

#include "content/frame/frame.h"
#include "content/transform/known_frame.h"
#include "content/transform/seeded_random.h"

namespace privacy_relay::verify {

Verification TransformVerifier::prepare_canary(StreamId stream, SequenceNumber sequence, FacePointer face,
                                               std::uint64_t secret_seed) {
  // 16 to 64 tiles: near the size of a typical frame, and varied so that no size identifies a canary.
  SeededRandom random(secret_seed);
  const Dimensions dimensions{.column_count = static_cast<std::uint16_t>(4 + random.generate_below(5)),
                              .row_count = static_cast<std::uint16_t>(4 + random.generate_below(5))};
  KnownFrame frame =
      create_known_frame(transform_, get_canary_dimensions(dimensions), face->reference, random.generate());
  Verification canary = bind_payload(stream, sequence, std::move(frame.input), std::move(face));
  canary.expected_output = std::move(frame.expected_output);
  return canary;
}

bool TransformVerifier::has_valid_format(const Buffer& payload, const Buffer& output) {
  const std::optional<Dimensions> dimensions = validate_frame(output.view(), kMaxDispatchedTileCount);
  return dimensions && dimensions == parse_dimensions(payload.view(), kMaxDispatchedTileCount);
}

}  // namespace privacy_relay::verify
