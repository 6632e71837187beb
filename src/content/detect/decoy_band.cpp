#include "content/detect/decoy_band.h"

#include "content/detect/portraits.h"
#include "content/picture/drawing.h"

namespace privacy_relay {
namespace {

constexpr int kSlotCount = 6;
// Its face has 80 pixels, the least that a detector must find, and six slots fit below a 640-pixel scene.
constexpr int kLargeSlotSide = 106;
// With it and the gap, a scene of 360 rows fills a multiple of 32, to which YuNet pads its input.
constexpr int kSmallSlotSide = 42;
constexpr int kMinPayloadWidth = 3 * kLargeSlotSide;
// Between the scene and the band, so that the box of a decoy never starts in the scene.
constexpr int kGapHeight = 14;
constexpr unsigned kSmallPatternBit = 0x80;
constexpr unsigned kSmallTimestampBit = 0x200;

bool has_small_slots(DecoyPattern pattern) {
  return (to_integer(pattern) & kSmallPatternBit) != 0;
}

int get_slots_per_row(int width) {
  return std::max(width, kMinPayloadWidth) / kLargeSlotSide;
}

int get_band_height(int width, bool is_small) {
  return is_small ? kSmallSlotSide
                  : (kSlotCount + get_slots_per_row(width) - 1) / get_slots_per_row(width) * kLargeSlotSide;
}

Box get_slot(PictureSize scene_size, DecoyPattern pattern, int index) {
  const int top = scene_size.height + kGapHeight;
  if (has_small_slots(pattern)) {
    const int pitch = std::max(scene_size.width, kMinPayloadWidth) / kSlotCount;
    return {(index * pitch + (pitch - kSmallSlotSide) / 2) & ~1, top, kSmallSlotSide, kSmallSlotSide};
  }
  const int slots_per_row = get_slots_per_row(scene_size.width);
  return {index % slots_per_row * kLargeSlotSide, top + index / slots_per_row * kLargeSlotSide,
          kLargeSlotSide, kLargeSlotSide};
}

bool has_decoy(DecoyPattern pattern, int index) {
  return (to_integer(pattern) >> index & 1U) != 0;
}

}  // namespace

// kDecoyPeriod is prime, so every step visits all of its residues.
DecoyPattern select_decoy_pattern(const FaceModel& model, std::uint64_t stream_secret,
                                  SequenceNumber sequence) {
  static_assert(kDecoyPeriod < 1U << kSlotCount);
  const std::uint64_t step = 1 + (stream_secret >> 32U) % (kDecoyPeriod - 1);
  const std::uint64_t position = stream_secret % kDecoyPeriod + to_integer(sequence) % kDecoyPeriod * step;
  const bool is_small = model.get_version() == get_sface_model().get_version();
  return static_cast<DecoyPattern>((1 + position % kDecoyPeriod) | (is_small ? kSmallPatternBit : 0));
}

bool is_valid_decoy_pattern(std::uint32_t bits) {
  const std::uint32_t slot_bits = bits & ~kSmallPatternBit;
  return slot_bits > 0 && slot_bits <= kDecoyPeriod;
}

PictureSize get_canvas_size(PictureSize input_size, int detection_height) {
  constexpr int kMaxAspectRatio = 3;
  const auto [width, height] = input_size;
  return limit_picture_size({std::min(width, kMaxAspectRatio * height) * detection_height,
                             std::min(height, kMaxAspectRatio * width) * detection_height},
                            detection_height);
}

Box get_scene_box(PictureSize input_size, int detection_height) {
  const PictureSize canvas = get_canvas_size(input_size, detection_height);
  const double factor =
      std::min({1.0, 1.0 * canvas.width / input_size.width, 1.0 * canvas.height / input_size.height});
  const auto scale_side = [factor](int side) {
    return 2 * std::max(1, static_cast<int>(std::lround(side * factor / 2)));
  };
  return {0, 0, scale_side(input_size.width), scale_side(input_size.height)};
}

Buffer create_payload(PictureSize scene_size, DecoyPattern pattern, SearchMode mode,
                      const std::function<void(const MutablePictureView&)>& draw_scene) {
  const bool is_small = has_small_slots(pattern);
  const PictureSize size{std::max(scene_size.width, kMinPayloadWidth),
                         scene_size.height + kGapHeight + get_band_height(scene_size.width, is_small)};
  const std::chrono::microseconds timestamp(to_integer(mode) | (is_small ? kSmallTimestampBit : 0));
  return create_picture({.size = size, .timestamp = timestamp}, [&](const MutablePictureView& payload) {
    fill_picture(payload, kGray);
    draw_scene(payload.crop({0, 0, scene_size.width, scene_size.height}));
    for (int index = 0; index < kSlotCount; ++index) {
      if (has_decoy(pattern, index)) {
        draw_portrait(static_cast<Portrait>(index % 2), payload, get_slot(scene_size, pattern, index));
      }
    }
  });
}

SearchMode get_search_mode(ByteView payload) {
  return static_cast<SearchMode>(parse_picture_header(payload).value().timestamp.count() &
                                 ~kSmallTimestampBit);
}

PictureView view_scene(ByteView payload) {
  const PictureView picture = view_picture(payload);
  const auto [width, height] = picture.get_size();
  const bool is_small = (parse_picture_header(payload).value().timestamp.count() & kSmallTimestampBit) != 0;
  return picture.crop({0, 0, width, height - kGapHeight - get_band_height(width, is_small)});
}

bool is_in_decoy_band(const Box& face, ByteView payload) {
  return face.top + face.height / 2 >= view_scene(payload).get_size().height + kGapHeight;
}

bool remove_decoys(Regions& regions, PictureSize scene_size, DecoyPattern pattern) {
  // A detector extends the box of a face that the scene's edge cuts. That box must not be taken for a decoy.
  std::stable_partition(regions.faces.begin(), regions.faces.end(),
                        [&](const Box& face) { return face.top >= scene_size.height; });
  for (int index = 0; index < kSlotCount; ++index) {
    const std::optional<std::size_t> match =
        find_covering_face(regions, get_portrait_face(get_slot(scene_size, pattern, index)));
    const bool is_correct = has_decoy(pattern, index)
                                ? match && std::ranges::count(regions.candidates, regions.faces[*match],
                                                              &FaceDescription::face) == 0
                                : !match || regions.faces[*match].top < scene_size.height;
    if (!is_correct) {
      return false;
    }
  }
  std::erase_if(regions.faces, [&](const Box& face) { return face.top >= scene_size.height; });
  return true;
}

}  // namespace privacy_relay
