// Decoys: face tiles with known answers at secret positions of a dispatched frame.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "content/frame/frame.h"
#include "content/transform/transform.h"
#include "foundation/base/buffer.h"

namespace privacy_relay::verify {

// One shows the creator and the others show strangers. journal/witness.md has the figures for this count.
inline constexpr std::size_t kDecoyCount = 8;
static_assert(kMaxTileCount + kDecoyCount <= kMaxDispatchedTileCount);

enum class DecoyOutcome : std::uint8_t {
  kCorrect,
  // Some strangers are wrong. On another frame, the same fault may go unnoticed.
  kSubtleFault,
  // The decoys are correct. This is a subtle fault, or a transform that looks across tiles.
  kCopiesDiffer,
  // Every stranger or only the creator is wrong, as with an echo or another reference face.
  kSystematicFault,
};

// The decoys of one frame. They are a function of the arguments, so they are recomputed, not stored.
class Decoys {
 public:
  // `dimensions` are those of the frame without decoys.
  // `transform` and `reference` must outlive it.
  Decoys(const Transform& transform, Dimensions dimensions, std::string_view reference, std::uint64_t seed);

  // True if the dispatched frame begins with an unchanged copy of the input. That copy shows a transform
  // whole faces, and a worker that misses one must miss it twice. A checker makes it unnecessary.
  [[nodiscard]] static bool has_intact_copy(const Transform& transform, Dimensions dimensions);

  // Returns a frame that has the tiles of `input`, in order, and the decoys between them. It has one row, or
  // with an intact copy the columns of `input`, and zeros in the rest of its last row.
  [[nodiscard]] Buffer insert_into(ByteView input) const;
  // Both require that `output` has the size of the result of insert_into().
  [[nodiscard]] DecoyOutcome check_output(ByteView output) const;
  [[nodiscard]] Buffer remove_from(ByteView output) const;

 private:
  struct Decoy {
    std::size_t tile_index;  // In the frame with decoys.
    PrivacyRelayTileKind kind;
    std::uint64_t seed;
  };

  // Invokes visit(offset without decoys, offset with decoys, byte_count) for each run of real tiles.
  template <typename Visit>
  void visit_real_tiles(Visit visit) const;

  const Transform& transform_;
  std::string_view reference_;
  Dimensions dimensions_;
  std::size_t copy_tile_count_;            // 0 without an intact copy.
  std::array<Decoy, kDecoyCount> decoys_;  // In increasing order of tile_index.
};

}  // namespace privacy_relay::verify
