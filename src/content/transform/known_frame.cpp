#include "content/transform/known_frame.h"

#include "content/frame/frame.h"
#include "content/transform/seeded_random.h"

namespace privacy_relay {

KnownFrame create_known_frame(const Transform& transform, Dimensions dimensions, std::string_view reference,
                              std::uint64_t seed) {
  constexpr std::uint64_t kTilesPerExtraStranger = 12;
  SeededRandom random(seed);
  const std::size_t tile_count = get_tile_count(dimensions);
  const std::size_t stranger_index = random.generate_below(tile_count);
  const std::size_t creator_index =
      tile_count > 1 ? (stranger_index + 1 + random.generate_below(tile_count - 1)) % tile_count : tile_count;

  KnownFrame frame{Buffer::allocate(get_frame_bytes(dimensions)),
                   Buffer::allocate(get_frame_bytes(dimensions))};
  for (std::size_t index = 0; index < tile_count; ++index) {
    PrivacyRelayTileKind kind = PRIVACY_RELAY_TILE_BACKGROUND;
    if (index == creator_index) {
      kind = PRIVACY_RELAY_TILE_CREATOR;
    } else if (index == stranger_index || random.generate_below(kTilesPerExtraStranger) == 0) {
      kind = PRIVACY_RELAY_TILE_STRANGER;
    }
    transform.create_known_tile(random.generate(), kind, reference,
                                get_tile(frame.input.mutable_view(), index),
                                get_tile(frame.expected_output.mutable_view(), index));
  }
  write_frame_header(frame.input.mutable_view(), dimensions);
  write_frame_header(frame.expected_output.mutable_view(), dimensions);
  return frame;
}

}  // namespace privacy_relay
