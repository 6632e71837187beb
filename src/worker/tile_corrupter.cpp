#include "worker/tile_corrupter.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "content/frame/frame.h"
#include "content/transform/known_frame.h"
#include "content/transform/stand_in.h"

namespace privacy_relay::worker {
namespace {

Dimensions get_dimensions(ByteView frame) {
  return parse_dimensions(frame, kMaxDispatchedTileCount).value();
}

}  // namespace

void TileCorrupter::corrupt_output(FaultMode mode, const Buffer& input, BoundOutput& output) {
  switch (mode) {
    case FaultMode::kEcho:
    case FaultMode::kNoModel:
      output.frame = input;
      break;
    case FaultMode::kStale:
      replace_with_stale_output(output);
      break;
    case FaultMode::kGarbage:
      fill_with_garbage(output.frame.mutable_view());
      break;
    case FaultMode::kBitFlip:
      flip_bit(output.frame.mutable_view());
      break;
    case FaultMode::kSkipFace:
      restore_stranger(input.view(), output.frame.mutable_view());
      break;
    default:
      previous_output_ = output;
  }
}

void TileCorrupter::replace_with_stale_output(BoundOutput& output) {
  BoundOutput stale = std::exchange(previous_output_, output);
  if (stale.frame.empty() || stale.binding == output.binding) {
    // No other output has been kept yet, so the correct output of another frame stands in for one.
    stale.binding = output.binding;
    stale.frame = create_known_frame(transform_, get_dimensions(output.frame.view()), {}, random_.generate())
                      .expected_output;
  }
  output.frame = std::move(stale.frame);
  if (random_.generate_below(2) == 0) {
    output.binding = stale.binding;
  }
}

void TileCorrupter::fill_with_garbage(MutableByteView frame) {
  random_.fill_bytes(frame.subspan(kFrameHeaderBytes));
  maybe_update_checksum(frame);
}

void TileCorrupter::flip_bit(MutableByteView frame) {
  const MutableByteView tiles = frame.subspan(kFrameHeaderBytes);
  const std::uint64_t bit_index = random_.generate_below(tiles.size() * 8);
  tiles[bit_index / 8] ^= 1U << (bit_index % 8);
  maybe_update_checksum(frame);
}

// Processes the frame again with one stranger as the creator, and takes that stranger's tile from it. This
// gives what the transform would emit for a missed face, also if it re-encodes every tile.
void TileCorrupter::restore_stranger(ByteView input, MutableByteView frame) {
  const Dimensions dimensions = get_dimensions(input);
  std::vector<std::size_t> face_indices;
  for (std::size_t index = 0; index < get_tile_count(dimensions); ++index) {
    if (std::ranges::equal(get_tile(input, index).first(kFaceMarker.size()), kFaceMarker)) {
      face_indices.push_back(index);
    }
  }
  Buffer alternative = Buffer::allocate(input.size());
  while (!face_indices.empty()) {
    std::swap(face_indices[random_.generate_below(face_indices.size())], face_indices.back());
    const std::size_t index = face_indices.back();
    face_indices.pop_back();
    const ByteView identity = get_tile(input, index).subspan(kFaceMarker.size(), kIdentityBytes);
    const LoadedFace face = transform_.load_face(to_string_view(identity));
    const bool is_processed = face && transform_.process_frame(face.get(), input, alternative.mutable_view());
    const ByteView visible_tile = get_tile(is_processed ? alternative.view() : input, index);
    // The creator's own tile is visible already.
    if (!std::ranges::equal(visible_tile, get_tile(frame, index))) {
      std::ranges::copy(visible_tile, get_tile(frame, index).begin());
      write_frame_header(frame, dimensions);
      return;
    }
  }
}

void TileCorrupter::maybe_update_checksum(MutableByteView frame) {
  if (random_.generate_below(2) == 0) {
    write_frame_header(frame, get_dimensions(frame));
  }
}

}  // namespace privacy_relay::worker
