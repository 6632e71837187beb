#include "content/detect/main_face.h"

#include <fmt/format.h>

#include <numbers>

#include "content/detect/enrollment_error.h"
#include "content/detect/regions.h"
#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

// The photograph's shorter side divided by the width of the face.
constexpr int kMaxSideRatio = 8;
constexpr int kRotationStepDegrees = 30;
// The face has this width in the rotated copies, so a detector also finds a somewhat smaller one.
constexpr double kCopyFaceWidth = 120;
constexpr double kMaxCopySide = 1600;
// Half of a face of three times kCopyFaceWidth.
constexpr int kMirrorMargin = 180;

// Returns true if `picture`, rotated by `degrees`, has another face that could be its subject.
bool has_competing_face(Detector& detector, const PictureView& picture, const Box& face, int degrees) {
  const PictureSize size = picture.get_size();
  const int side = 2 * static_cast<int>(std::ceil(std::hypot(size.width, size.height) / 2));
  const Rotation rotation(size, {side, side}, degrees * std::numbers::pi / 180);
  const Buffer copy =
      create_picture({.size = {side, side}}, std::bind_front(rotate_picture, picture, rotation));
  const auto is_competing = [&](const Box& box) {
    const auto [x, y] = rotation.map_to_source(box.left + box.width / 2, box.top + box.height / 2);
    if (contains_box(get_head_box(face), {x, y, 1, 1}) || 4 * box.get_area() < face.get_area()) {
      return false;
    }
    // A profile has no outline, but neither has a false box, and rotated copies have many of those.
    const std::optional<FaceDescription> other = detector.describe_face(copy.view(), box);
    return !other || other->outline.get_area() > 0 || (degrees == 0 && box.get_area() > face.get_area());
  };
  const std::optional<std::vector<Box>> boxes = detector.detect_faces(copy.view());
  return !boxes || std::ranges::any_of(*boxes, is_competing);
}

// Writes `source` to the center of `destination`, and its mirror images around it.
void reflect_picture(const PictureView& source, const MutablePictureView& destination) {
  const auto reflect_index = [](int index, int size) {
    return std::clamp(index < 0 ? -1 - index : std::min(index, 2 * size - 1 - index), 0, size - 1);
  };
  for (std::size_t index = 0; index < source.planes.size(); ++index) {
    const auto& input = source.planes[index];
    const auto& output = destination.planes[index];
    for (int y = 0; y < output.height; ++y) {
      const auto row = input.get_row(reflect_index(y - (output.height - input.height) / 2, input.height));
      for (int x = 0; x < output.width; ++x) {
        output.get_row(y)[x] = row[reflect_index(x - (output.width - input.width) / 2, input.width)];
      }
    }
  }
}

// Returns true if `picture` has another face of about the size of `face` or more. A mirrored border of
// `margin` pixels, which is even, completes a face that an edge cuts off.
bool has_large_second_face(Detector& detector, const PictureView& picture, const Box& face, int margin) {
  const PictureSize size = picture.get_size();
  const Buffer copy = create_picture({.size = {size.width + 2 * margin, size.height + 2 * margin}},
                                     std::bind_front(reflect_picture, picture));
  const auto is_competing = [&](const Box& box) {
    const Box visible = intersect_boxes({box.left - margin, box.top - margin, box.width, box.height},
                                        {0, 0, size.width, size.height});
    // The mirror image of `face` lies almost entirely in the border.
    return 2 * box.get_area() > face.get_area() && 4 * visible.get_area() > box.get_area() &&
           !contains_box(get_head_box(face),
                         {visible.left + visible.width / 2, visible.top + visible.height / 2, 1, 1});
  };
  const std::optional<std::vector<Box>> boxes = detector.detect_faces(copy.view());
  return !boxes || std::ranges::any_of(*boxes, is_competing);
}

}  // namespace

void require_main_face(Detector& detector, ByteView photograph, const FaceDescription& face) {
  const PictureView picture = view_picture(photograph);
  const PictureSize size = picture.get_size();
  const Box head = get_head_box(face.face);
  const int min_width = std::min(size.width, size.height) / kMaxSideRatio;
  if (face.outline.width < min_width || head.left > size.width / 2 || head.get_right() < size.width / 2) {
    throw EnrollmentError(
        face.outline.width < min_width ? "face_too_small" : "off_center",
        fmt::format(
            "the only face found may be a bystander's: it is {} pixels wide and its head spans x = {} to {}, "
            "expected at least {} pixels and a head that includes the center, x = {}; crop the photograph to "
            "the "
            "person, who must face the camera with an upright head",
            face.outline.width, head.left, head.get_right(), min_width, size.width / 2));
  }
  const double factor =
      std::min(kCopyFaceWidth / face.face.width, kMaxCopySide / std::hypot(size.width, size.height));
  const auto scale_side = [factor](int side) { return 2 * static_cast<int>(std::ceil(side * factor / 2)); };
  const PictureSize scaled_size{scale_side(size.width), scale_side(size.height)};
  const Buffer scaled = create_picture({.size = scaled_size}, std::bind_front(scale_picture, picture));
  const PictureView copy = view_picture(scaled.view());
  const Box box = scale_box(face.face, size, scaled_size);
  std::optional<Detector> enrollment_detector = detector.create_enrollment_detector();
  Detector& profile_detector = enrollment_detector ? *enrollment_detector : detector;
  bool has_second_face = false;
  for (int degrees = 0; degrees < 360 && !has_second_face; degrees += kRotationStepDegrees) {
    has_second_face = has_competing_face(detector, copy, box, degrees);
  }
  if (has_second_face || has_large_second_face(profile_detector, copy, box, 0) ||
      has_large_second_face(profile_detector, copy, box, kMirrorMargin)) {
    throw EnrollmentError(
        "multiple_faces",
        "the photograph shows a second face, which is tilted, turned away or cut off, expected exactly 1; "
        "crop the photograph to the person, who must face the camera with an upright head");
  }
}

}  // namespace privacy_relay
