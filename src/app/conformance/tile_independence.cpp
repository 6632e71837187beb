// Known tiles are too small to make a real model act, so these frames show whole faces and textures.
#include "app/conformance/check.h"
#include "content/detect/portraits.h"
#include "content/transform/known_frame.h"
#include "content/transform/seeded_random.h"

namespace privacy_relay {
namespace {

constexpr Dimensions kDimensions{30, 20};
constexpr int kSide = kTileSideSamples;
constexpr PictureSize kSize{kDimensions.column_count * kSide, kDimensions.row_count* kSide};

// Returns the frame whose sample at (x, y) is get_sample(x, y).
template <typename GetSample>
Buffer draw_frame(GetSample get_sample) {
  Buffer frame = Buffer::allocate(get_frame_bytes(kDimensions));
  for (int y = 0; y < kSize.height; ++y) {
    for (int x = 0; x < kSize.width; ++x) {
      const MutableByteView tile =
          get_tile(frame.mutable_view(), y / kSide * kDimensions.column_count + x / kSide);
      tile[y % kSide * kSide + x % kSide] = static_cast<std::uint8_t>(get_sample(x, y));
    }
  }
  write_frame_header(frame.mutable_view(), kDimensions);
  return frame;
}

Buffer draw_portraits() {
  std::vector<std::uint8_t> samples(std::size_t{3} * kSize.width * kSize.height / 2, 128);
  const MutablePictureView picture = view_samples(std::span(samples), kSize);
  draw_portrait(Portrait::kFirst, picture, {20, 40, 220, 220});
  draw_portrait(Portrait::kSecond, picture, {290, 20, 140, 140});
  draw_portrait(Portrait::kFirst, picture, {300, 200, 80, 80});
  return draw_frame([&](int x, int y) { return picture.planes[0].get_row(y)[x]; });
}

void require_same_output_for_single_tiles(const Transform& transform, const Buffer& input,
                                          std::string_view content) {
  Buffer output = Buffer::allocate(input.size());
  Buffer tile_output = Buffer::allocate(get_frame_bytes({1, 1}));
  require(transform.process_frame(nullptr, input.view(), output.mutable_view()),
          "process_frame() rejects a frame of {}", content);
  for (std::size_t index = 0; index < get_tile_count(kDimensions); ++index) {
    const Buffer tile_input = encode_frame({1, 1}, get_tile(input.view(), index));
    require(transform.process_frame(nullptr, tile_input.view(), tile_output.mutable_view()) &&
                std::ranges::equal(get_tile(tile_output.view(), 0), get_tile(output.view(), index)),
            "transform {} looks across tiles: in a frame of {}, the output of tile {} differs from its "
            "output alone. "
            "Decoys separate the tiles of a face, so it would stay visible. A face detector needs verifier = "
            "\"regions\"",
            transform.get_version_name(), content, index);
  }
}

}  // namespace

void require_independent_tiles(const Transform& transform) {
  SeededRandom random(1);
  require_same_output_for_single_tiles(transform, draw_portraits(), "portraits");
  require_same_output_for_single_tiles(transform, draw_frame([&](int, int) { return random.generate(); }),
                                       "noise");
  require_same_output_for_single_tiles(
      transform, draw_frame([](int x, int y) { return (x / 56 + y / 56) % 2 == 0 ? 0 : 255; }),
      "black and white squares");
  require_same_output_for_single_tiles(transform, create_known_frame(transform, kDimensions, {}, 1).input,
                                       "known tiles");
}

}  // namespace privacy_relay
