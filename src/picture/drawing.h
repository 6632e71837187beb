#pragma once

#include <functional>

#include "picture/picture_view.h"

namespace privacy_relay {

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

// Returns the largest even size with the aspect ratio of `size`, at most its width, and at most the area of a
// 16:9 picture of height `max_height`. Each side is 2 to kMaxPictureSide.
[[nodiscard]] PictureSize limit_picture_size(PictureSize size, int max_height);

}  // namespace privacy_relay
