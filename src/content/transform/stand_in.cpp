#include "content/transform/stand_in.h"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "content/frame/frame.h"
#include "content/transform/reference_format.h"
#include "content/transform/seeded_random.h"

namespace privacy_relay {
namespace {

using Identity = std::array<std::uint8_t, kIdentityBytes>;

constexpr std::size_t kCanaryReferenceBytes = 512;

void* load_face(PrivacyRelayReference reference) {
  if (reference.size < kIdentityBytes || reference.size > PRIVACY_RELAY_MAX_REFERENCE_BYTES ||
      find_file_format(to_string_view({reference.data, reference.size}))) {
    return nullptr;
  }
  auto* identity = new Identity;
  std::copy_n(reference.data, kIdentityBytes, identity->begin());
  return identity;
}

void free_face(void* face) {
  delete static_cast<Identity*>(face);
}

bool is_stranger(const std::uint8_t* tile, const Identity* creator) {
  return std::equal(kFaceMarker.begin(), kFaceMarker.end(), tile) &&
         (creator == nullptr || !std::equal(creator->begin(), creator->end(), tile + kFaceMarker.size()));
}

void blur_tile(const std::uint8_t* input_tile, std::uint8_t* output_tile) {
  const unsigned sum = std::accumulate(input_tile, input_tile + kTileBytes, 0U);
  std::fill_n(output_tile, kTileBytes, static_cast<std::uint8_t>(sum / kTileBytes));
}

bool process_frame(const void* face, PrivacyRelayFrame input, std::uint8_t* output_tiles) {
  const std::size_t byte_count = std::size_t{input.column_count} * input.row_count * kTileBytes;
  std::memcpy(output_tiles, input.tiles, byte_count);
  for (std::size_t offset = 0; offset < byte_count; offset += kTileBytes) {
    if (is_stranger(input.tiles + offset, static_cast<const Identity*>(face))) {
      blur_tile(input.tiles + offset, output_tiles + offset);
    }
  }
  return true;
}

std::size_t create_reference(std::uint64_t seed, std::uint8_t* reference) {
  SeededRandom(seed).fill_bytes({reference, kCanaryReferenceBytes});
  return kCanaryReferenceBytes;
}

// Random bytes equal the marker or the creator's identity with a probability of at most 2^-64.
void create_known_tile(std::uint64_t seed, PrivacyRelayTileKind kind, PrivacyRelayReference reference,
                       std::uint8_t* input_tile, std::uint8_t* expected_tile) {
  SeededRandom(seed).fill_bytes({input_tile, kTileBytes});
  if (kind != PRIVACY_RELAY_TILE_BACKGROUND) {
    std::copy(kFaceMarker.begin(), kFaceMarker.end(), input_tile);
  }
  if (kind == PRIVACY_RELAY_TILE_CREATOR) {
    std::copy_n(reference.data, std::min(reference.size, kIdentityBytes), input_tile + kFaceMarker.size());
  }
  if (kind == PRIVACY_RELAY_TILE_STRANGER) {
    blur_tile(input_tile, expected_tile);
  } else {
    std::memcpy(expected_tile, input_tile, kTileBytes);
  }
}

constexpr PrivacyRelayPlugin kPlugin = {
    .abi_version = PRIVACY_RELAY_ABI_VERSION,
    .version = "stand-in/1",
    .load_face = load_face,
    .free_face = free_face,
    .process_frame = process_frame,
    .create_reference = create_reference,
    .create_known_tile = create_known_tile,
    .check_frame = check_stand_in_frame,
};

}  // namespace

const PrivacyRelayPlugin& get_stand_in_plugin() {
  return kPlugin;
}

}  // namespace privacy_relay
