// The frame parser, and both verifiers on an arbitrary result or patch: only the correct output may be
// accepted.
#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "content/frame/frame.h"
#include "content/frame/patch.h"
#include "content/transform/known_frame.h"
#include "content/verify/create_verifiers.h"

namespace privacy_relay {
namespace {

void require_true(bool condition) {
  if (!condition) {
    std::abort();
  }
}

void fuzz_parser(ByteView bytes) {
  const std::optional<Dimensions> dimensions = validate_frame(bytes);
  require_true(dimensions.has_value() == describe_frame_error(bytes).empty());
  if (dimensions) {
    require_true(
        std::ranges::equal(encode_frame(*dimensions, bytes.subspan(kFrameHeaderBytes)).view(), bytes));
  }
}

// Prefixes `regions` with the hash that a decoder without structural checks would compute, which the fuzzer
// cannot guess. apply_patch() must accept the patch exactly if its regions are well-formed.
Buffer seal_patch(ByteView input, ByteView regions) {
  std::vector<std::uint8_t> output(input.begin(), input.end());
  std::array<std::uint32_t, 2> region{};  // Offset and byte count.
  bool is_well_formed = true;
  std::size_t position = 0;
  for (std::size_t end = 0; position + sizeof(region) <= regions.size();
       end = std::size_t{region[0]} + region[1]) {
    std::memcpy(region.data(), &regions[position], sizeof(region));
    position += sizeof(region);
    is_well_formed &= region[1] > 0 && region[0] >= end && std::size_t{region[0]} + region[1] <= input.size();
    for (std::size_t index = 0;
         position + index < regions.size() && index < region[1] && region[0] + index < output.size();
         ++index) {
      output[region[0] + index] = regions[position + index];
    }
    position += region[1];
  }
  const Hash128 hash = compute_hash(output);
  Buffer patch = Buffer::allocate(sizeof(hash) + regions.size());
  std::memcpy(patch.mutable_view().data(), &hash, sizeof(hash));
  std::ranges::copy(regions, patch.mutable_view().begin() + sizeof(hash));
  require_true(apply_patch(input, patch.view()).has_value() ==
               (is_well_formed && position == regions.size()));
  return patch;
}

// `bytes` is combined with the correct output by XOR, so short inputs are near misses.
void fuzz_verifier(VerifierKind kind, ByteView bytes) {
  const Transform transform = Transform::load("stand-in");
  const auto verifier = std::move(verify::create_verifiers(kind, {"stand-in"}).front());
  const auto face = std::make_shared<Face>(Face{.reference = transform.create_reference(1)});
  const KnownFrame frame = create_known_frame(transform, {3, 1}, face->reference, 2);
  verify::Verification verification = verifier->prepare_frame({}, {}, frame.input, face, 3);
  Buffer correct = Buffer::allocate(verification.payload.size());
  require_true(transform.process_frame(transform.load_face(face->reference).get(),
                                       verification.payload.view(), correct.mutable_view()));
  Buffer modified = Buffer::copy_from(correct.view());
  for (std::size_t index = 0; index < std::min(bytes.size(), modified.size()); ++index) {
    modified.mutable_view()[index] ^= bytes[index];
  }
  Buffer resealed = Buffer::copy_from(modified.view());
  write_frame_header(resealed.mutable_view(), parse_dimensions(correct.view()).value());

  verify::Verification canary = verifier->prepare_canary({}, {}, face, 4);
  (void)verifier->verify_result(canary, {canary.binding, canary.expected_output});

  // The faulty workers have failure domain 1, and each correct worker has its own.
  bool is_accepted = false;
  std::uint64_t index = 0;
  const auto assemble_patch = [&](const Buffer& patch) {
    return verify::assemble_result({.status = ResultStatus::kPatch}, patch, verification.payload).output;
  };
  for (const Buffer& output :
       {Buffer::copy_from(bytes), assemble_patch(seal_patch(verification.payload.view(), bytes)), modified,
        resealed,
        assemble_patch(create_patch(verification.payload.view(), correct.view()).value_or(Buffer())), correct,
        correct}) {
    ++index;
    std::optional<verify::VerifiedFrame> verified =
        verifier->verify_result(verification, {verification.binding, output, {index, index <= 4 ? 1 : index}})
            .frame;
    if (!verified) {
      verified = verifier->release_frame(verification, {}, true);
    }
    if (verified) {
      require_true(std::ranges::equal(verified->get_payload().view(), frame.expected_output.view()));
      is_accepted = true;
    }
  }
  require_true(is_accepted);
}

}  // namespace
}  // namespace privacy_relay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace privacy_relay;
  fuzz_parser({data, size});
  // The fuzzer cannot guess a checksum, so the input is also parsed with a valid one.
  if (const std::optional<Dimensions> dimensions = parse_dimensions({data, size})) {
    fuzz_parser(encode_frame(*dimensions, ByteView(data, size).subspan(kFrameHeaderBytes)).view());
  }
  fuzz_verifier(VerifierKind::kChecker, {data, size});
  fuzz_verifier(VerifierKind::kWitness, {data, size});
  return 0;
}
