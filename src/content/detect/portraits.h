// The real faces of canaries and decoys. portraits/README.md has their sources.
#pragma once

#include "content/picture/picture_view.h"

namespace privacy_relay {

// kFirst and kSecond are frontal, upright faces of different people.
enum class Portrait : std::uint8_t { kFirst, kSecond, kTilted, kProfile };

// Returns the box of the face in a portrait that fills the square `tile`.
[[nodiscard]] inline Box get_portrait_face(const Box& tile) {
  const int inset = tile.width / 8;
  return {tile.left + inset, tile.top + inset, tile.width - 2 * inset, tile.height - 2 * inset};
}

// Requires that `tile` is inside `picture`.
void draw_portrait(Portrait portrait, const MutablePictureView& picture, const Box& tile);

}  // namespace privacy_relay
