#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "content/frame/frame.h"
#include "content/frame/patch.h"
#include "content/transform/known_frame.h"
#include "content/verify/create_verifiers.h"
#include "support/transform_names.h"
#include "worker/tile_corrupter.h"

namespace privacy_relay::verify {

inline constexpr ResultSource kFirstWorker{.worker_incarnation = 1, .failure_domain_hash = 10};
inline constexpr ResultSource kSecondWorker{.worker_incarnation = 2, .failure_domain_hash = 20};
inline constexpr ResultSource kThirdWorker{.worker_incarnation = 3, .failure_domain_hash = 30};
inline constexpr ResultSource kFourthWorker{.worker_incarnation = 4, .failure_domain_hash = 40};

inline constexpr auto kWrongResultModes = std::to_array(
    {worker::FaultMode::kEcho, worker::FaultMode::kStale, worker::FaultMode::kGarbage,
     worker::FaultMode::kBitFlip, worker::FaultMode::kSkipFace, worker::FaultMode::kWrongReference});

// One verifier, one creator, and the results that correct and faulty workers would return.
class VerifierFixture {
 public:
  VerifierFixture(VerifierKind kind, const std::string& transform_name)
      : transform(Transform::load(transform_name)),
        verifier(std::move(create_verifiers(kind, {transform_name}).front())),
        face(std::make_shared<Face>(Face{CreatorId{5}, FaceVersion{6}, transform.create_reference(1)})),
        corrupter_(transform, 2) {}

  // Starts the verification of a new frame.
  void prepare_frame(Dimensions dimensions = {6, 4}) {
    now += 1s;
    frame = create_known_frame(transform, dimensions, face->reference, random.generate());
    verification = verifier->prepare_frame(StreamId{3}, SequenceNumber{++frame_count_}, frame.input, face,
                                           random.generate());
  }

  worker::BoundOutput compute_result(worker::FaultMode mode = worker::FaultMode::kNone) {
    const LoadedFace loaded = transform.load_face(
        mode == worker::FaultMode::kWrongReference ? transform.create_reference(99) : face->reference);
    worker::BoundOutput result{verification.binding, Buffer::allocate(verification.payload.size())};
    EXPECT_TRUE(
        transform.process_frame(loaded.get(), verification.payload.view(), result.frame.mutable_view()));
    corrupter_.corrupt_output(mode, verification.payload, result);
    return result;
  }

  Verdict submit_output(const worker::BoundOutput& result, const ResultSource& source = kFirstWorker) {
    // Half of the outputs that can be a patch are sent as one, so each test covers both encodings.
    const std::optional<Buffer> patch = random.generate_below(2) == 0
                                            ? create_patch(verification.payload.view(), result.frame.view())
                                            : std::nullopt;
    return submit_body(
        {.binding = result.binding, .status = patch ? ResultStatus::kPatch : ResultStatus::kOk},
        patch.value_or(result.frame), source);
  }

  Verdict submit_body(const ResultHeader& header, const Buffer& body,
                      const ResultSource& source = kFirstWorker) {
    AttemptResult result = assemble_result(header, body, verification.payload);
    result.source = source;
    result.start_time = now;
    return verifier->verify_result(verification, result);
  }

  [[nodiscard]] bool has_expected_frame(const Verdict& verdict) const {
    const Binding expected_binding{StreamId{3}, SequenceNumber{frame_count_},
                                   compute_hash(frame.input.view()), face->version, transform.get_version()};
    return verdict.frame && verdict.frame->get_binding() == expected_binding &&
           verdict.frame->get_output_hash() == compute_hash(frame.expected_output.view()) &&
           std::ranges::equal(verdict.frame->get_payload().view(), frame.expected_output.view());
  }

  Transform transform;
  std::unique_ptr<Verifier> verifier;
  FacePointer face;
  SeededRandom random{1};
  TimePoint now;
  KnownFrame frame;
  Verification verification;

 private:
  worker::TileCorrupter corrupter_;
  std::uint64_t frame_count_ = 0;
};

inline bool is_rejection_of(const Verdict& verdict, const ResultSource& source) {
  return !verdict.frame && verdict.wrong_worker_incarnations.size() == 1 &&
         verdict.wrong_worker_incarnations[0] == source.worker_incarnation;
}

// Copies of `binding`, each with one field changed.
inline std::vector<Binding> create_wrong_bindings(const Binding& binding) {
  std::vector<Binding> bindings(6, binding);
  bindings[0].stream = StreamId{to_integer(binding.stream) + 1};
  bindings[1].sequence = binding.sequence + 1;
  bindings[2].input_hash.low ^= 1U;
  bindings[3].input_hash.high ^= 1U;
  bindings[4].face_version = FaceVersion{to_integer(binding.face_version) - 1};
  bindings[5].transform_version = TransformVersion{to_integer(binding.transform_version) + 1};
  return bindings;
}

// Copies of the valid `frame` with its tiles intact and an invalid header, length or dimensions.
inline std::vector<Buffer> create_wrong_formats(const Buffer& frame) {
  const Dimensions dimensions = parse_dimensions(frame.view()).value();
  const ByteView tiles = frame.view().subspan(kFrameHeaderBytes);
  std::vector<std::uint8_t> longer_tiles(tiles.begin(), tiles.end());
  longer_tiles.resize(tiles.size() + kTileBytes, 0x55);
  std::vector<Buffer> frames = {
      Buffer::copy_from(frame.view()),
      Buffer::copy_from(frame.view()),
      encode_frame({dimensions.row_count, dimensions.column_count}, tiles),
      encode_frame(dimensions, longer_tiles),
      encode_frame({static_cast<std::uint16_t>(get_tile_count(dimensions) + 1), 1}, longer_tiles),
      frame.slice(0, frame.size() - 1),
      Buffer()};
  frames[0].mutable_view()[0] ^= 1U;  // The magic.
  frames[1].mutable_view()[4] ^= 1U;  // The checksum.
  return frames;
}

}  // namespace privacy_relay::verify
