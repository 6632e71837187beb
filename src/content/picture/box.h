#pragma once

#include <algorithm>
#include <cmath>

#include "content/frame/picture.h"

namespace privacy_relay {

// A rectangle in pixels. It may extend beyond a picture.
struct Box {
  int left = 0;
  int top = 0;
  int width = 0;
  int height = 0;

  [[nodiscard]] int get_right() const { return left + width; }
  [[nodiscard]] int get_bottom() const { return top + height; }
  [[nodiscard]] double get_area() const { return static_cast<double>(width) * height; }
  bool operator==(const Box&) const = default;
};

// The result has an area of 0 if the boxes are disjoint.
[[nodiscard]] inline Box intersect_boxes(const Box& first, const Box& second) {
  const int left = std::max(first.left, second.left);
  const int top = std::max(first.top, second.top);
  return {left, top, std::max(0, std::min(first.get_right(), second.get_right()) - left),
          std::max(0, std::min(first.get_bottom(), second.get_bottom()) - top)};
}

// Returns the smallest box that contains both.
[[nodiscard]] inline Box enclose_boxes(const Box& first, const Box& second) {
  const int left = std::min(first.left, second.left);
  const int top = std::min(first.top, second.top);
  return {left, top, std::max(first.get_right(), second.get_right()) - left,
          std::max(first.get_bottom(), second.get_bottom()) - top};
}

[[nodiscard]] inline bool contains_box(const Box& outer, const Box& inner) {
  return intersect_boxes(outer, inner) == inner;
}

// The intersection over the union. Requires that one of the boxes has an area.
[[nodiscard]] inline double compute_overlap(const Box& first, const Box& second) {
  const double shared_area = intersect_boxes(first, second).get_area();
  return shared_area / (first.get_area() + second.get_area() - shared_area);
}

// Adds `fraction` of the width to the left and to the right, and likewise for the height.
[[nodiscard]] inline Box add_margin(const Box& box, double fraction) {
  const auto horizontal = static_cast<int>(std::ceil(box.width * fraction));
  const auto vertical = static_cast<int>(std::ceil(box.height * fraction));
  return {box.left - horizontal, box.top - vertical, box.width + 2 * horizontal, box.height + 2 * vertical};
}

[[nodiscard]] inline Box move_box(const Box& box, int left, int top) {
  return {box.left + left, box.top + top, box.width, box.height};
}

// Maps a box in a picture of size `from` to the same picture at size `to`.
[[nodiscard]] inline Box scale_box(const Box& box, PictureSize from, PictureSize to) {
  const auto scale_x = [&](int x) { return static_cast<int>(std::int64_t{x} * to.width / from.width); };
  const auto scale_y = [&](int y) { return static_cast<int>(std::int64_t{y} * to.height / from.height); };
  return {scale_x(box.left), scale_y(box.top), scale_x(box.width), scale_y(box.height)};
}

}  // namespace privacy_relay
