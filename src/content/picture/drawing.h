#pragma once

#include <functional>

#include "content/picture/picture_view.h"

namespace privacy_relay {

// Of the black pictures that `subscribe` sends to its encoder, which scales them.
inline constexpr PictureSize kBlackPlaceholderSize{2, 2};

using Color = std::array<std::uint8_t, 3>;  // Y, U and V.

inline constexpr Color kBlack = {16, 128, 128};
inline constexpr Color kGray = {128, 128, 128};

// Returns a valid picture whose samples `draw` has written. `draw` must write all of them.
[[nodiscard]] Buffer create_picture(const PictureHeader& header,
                                    const std::function<void(const MutablePictureView&)>& draw);

void fill_picture(const MutablePictureView& picture, Color color);

// Returns kBlack for an empty view.
[[nodiscard]] Color compute_mean_color(const PictureView& picture);

// Resamples all of `source` to all of `destination`. Requires that neither is empty.
void scale_picture(const PictureView& source, const MutablePictureView& destination);

// A rotation about the centers of two pictures.
class Rotation {
 public:
  Rotation(PictureSize source_size, PictureSize destination_size, double radians)
      : source_size_(source_size),
        destination_size_(destination_size),
        cosine_(std::cos(radians)),
        sine_(std::sin(radians)) {}

  // Returns the x and y of the source's pixel that is nearest to the destination's pixel (x, y).
  [[nodiscard]] std::array<int, 2> map_to_source(int x, int y) const;
  // Returns the bounding box in the source of the destination's `box`. Both may extend beyond their pictures.
  [[nodiscard]] Box map_box_to_source(const Box& box) const;

 private:
  [[nodiscard]] std::array<double, 2> map_point(double x, double y) const;

  PictureSize source_size_;
  PictureSize destination_size_;
  double cosine_;
  double sine_;
};

// Writes all of `destination`. Beyond the edges of `source` it repeats their pixels.
void rotate_picture(const PictureView& source, const Rotation& rotation,
                    const MutablePictureView& destination);

// Rotates `source` clockwise by `turn_count` (0 to 3) quarter turns. `destination` must have the resulting
// size.
void turn_picture(const PictureView& source, int turn_count, const MutablePictureView& destination);

// Returns the largest even size with the aspect ratio of `size`, at most its width, and at most the area of a
// 16:9 picture of height `max_height`. Each side is 2 to kMaxPictureSide.
[[nodiscard]] PictureSize limit_picture_size(PictureSize size, int max_height);

}  // namespace privacy_relay
