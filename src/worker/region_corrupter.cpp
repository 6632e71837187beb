#include "worker/region_corrupter.h"

#include "content/detect/compressed_payload.h"

namespace privacy_relay::worker {
namespace {

Buffer encode_output(const Regions& regions) {
  return Buffer::copy_from(to_bytes(encode_regions(regions)));
}

}  // namespace

void RegionCorrupter::corrupt_output(FaultMode mode, const Buffer& input, BoundOutput& output) {
  const Buffer previous_output = std::exchange(previous_output_, output.frame);
  switch (mode) {
    case FaultMode::kEcho:
      output.frame = input;
      break;
    case FaultMode::kStale:
      output.frame = previous_output;
      break;
    case FaultMode::kGarbage:
      std::ranges::generate(output.frame.mutable_view(), [this] { return random_.generate(); });
      break;
    case FaultMode::kBitFlip:
      output.frame.mutable_view()[random_.generate_below(output.frame.size())] ^=
          1U << random_.generate_below(8);
      break;
    case FaultMode::kSkipFace:
      output.frame = skip_strangers(input, output.frame);
      break;
    case FaultMode::kNoModel:
      output.frame = encode_output({});
      break;
    default:
      break;
  }
}

// It keeps the decoys and the largest of several faces. Only a canary or the other worker can tell.
Buffer RegionCorrupter::skip_strangers(const Buffer& input, const Buffer& output) const {
  const Regions regions = decode_regions(output.view(), embedding_length_).value_or(Regions{});
  const Buffer payload = decompress_payload(input.view()).value_or(input);
  Regions kept;
  std::ranges::copy_if(regions.faces, std::back_inserter(kept.faces),
                       [&](const Box& face) { return !is_in_decoy_band(face, payload.view()); });
  kept.faces.resize(kept.faces.size() > 1 ? 1 : 0);
  std::ranges::copy_if(regions.faces, std::back_inserter(kept.faces),
                       [&](const Box& face) { return is_in_decoy_band(face, payload.view()); });
  return encode_output(kept);
}

}  // namespace privacy_relay::worker
