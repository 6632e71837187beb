#include "detect/regions.h"

#include <cstring>

#include "detect/decoy_band.h"

namespace privacy_relay {
namespace {

// HOG's boxes overlap the true ones by 0.6 or more. The rest allows for other detectors' conventions.
constexpr double kMinCoveringOverlap = 0.4;

struct RegionsHeader {
  std::uint16_t face_count;
  std::int16_t creator_index;
};

using EncodedBox = std::array<std::int16_t, 4>;

template <typename Value>
void append_values(std::string& bytes, const Value* values, std::size_t count = 1) {
  bytes.append(reinterpret_cast<const char*>(values), count * sizeof(Value));
}

void append_box(std::string& bytes, const Box& box) {
  const auto narrow = [](int value) {
    return static_cast<std::int16_t>(std::clamp(value, INT16_MIN, INT16_MAX));
  };
  const EncodedBox encoded = {narrow(box.left), narrow(box.top), narrow(box.width), narrow(box.height)};
  append_values(bytes, &encoded);
}

// Removes the values from the start of `bytes`, or returns false.
template <typename Value>
bool consume_values(ByteView& bytes, Value* values, std::size_t count = 1) {
  if (bytes.size() < count * sizeof(Value)) {
    return false;
  }
  std::memcpy(values, bytes.data(), count * sizeof(Value));
  bytes = bytes.subspan(count * sizeof(Value));
  return true;
}

bool consume_box(ByteView& bytes, Box& box) {
  EncodedBox encoded{};
  const bool is_complete = consume_values(bytes, &encoded);
  box = {encoded[0], encoded[1], encoded[2], encoded[3]};
  return is_complete && box.width > 0 && box.height > 0;
}

}  // namespace

std::optional<Regions> find_regions(Detector& detector, ByteView payload, const Embedding& reference) {
  std::optional<std::vector<Box>> faces = detector.detect_faces(payload);
  if (!faces) {
    return std::nullopt;
  }
  Regions regions{.faces = std::move(*faces)};
  const PictureSize size = parse_picture_header(payload).value().size;
  std::size_t remaining_count = reference.empty() ? 0 : kMaxRecognizedFaceCount;
  for (std::size_t index = 0; index < regions.faces.size() && remaining_count > 0 && !regions.creator;
       ++index) {
    const Box& face = regions.faces[index];
    if (is_in_decoy_band(face, size)) {
      continue;
    }
    --remaining_count;
    std::optional<FaceDescription> description = detector.describe_face(payload, face);
    if (!description) {
      return std::nullopt;
    }
    // On a turned head the landmarks can be far from the face. That is a miss, not a wrong result.
    if (detector.get_model().is_same_person(description->embedding, reference) &&
        description->outline.get_area() > 0 && contains_box(get_head_box(face), description->outline)) {
      regions.creator = {index, std::move(*description)};
    }
  }
  return regions;
}

std::string encode_regions(const Regions& regions) {
  const RegionsHeader header{
      static_cast<std::uint16_t>(regions.faces.size()),
      regions.creator ? static_cast<std::int16_t>(regions.creator->face_index) : std::int16_t{-1}};
  std::string bytes;
  append_values(bytes, &header);
  for (const Box& face : regions.faces) {
    append_box(bytes, face);
  }
  if (regions.creator) {
    const FaceDescription& description = regions.creator->description;
    append_box(bytes, description.outline);
    append_values(bytes, description.embedding.data(), description.embedding.size());
  }
  return bytes;
}

std::optional<Regions> decode_regions(ByteView bytes, std::size_t embedding_length) {
  RegionsHeader header{};
  if (!consume_values(bytes, &header) || header.face_count > kMaxFaceCount || header.creator_index < -1 ||
      header.creator_index >= header.face_count) {
    return std::nullopt;
  }
  Regions regions{.faces = std::vector<Box>(header.face_count),
                  .is_truncated = header.face_count == kMaxFaceCount};
  if (!std::ranges::all_of(regions.faces, [&](Box& face) { return consume_box(bytes, face); })) {
    return std::nullopt;
  }
  if (header.creator_index >= 0) {
    const auto face_index = static_cast<std::size_t>(header.creator_index);
    FaceDescription description{.embedding = Embedding(embedding_length)};
    if (embedding_length == 0 || !consume_box(bytes, description.outline) ||
        !consume_values(bytes, description.embedding.data(), embedding_length) ||
        !contains_box(get_head_box(regions.faces[face_index]), description.outline)) {
      return std::nullopt;
    }
    regions.creator = {face_index, std::move(description)};
  }
  return bytes.empty() ? std::optional(std::move(regions)) : std::nullopt;
}

std::optional<std::size_t> find_covering_face(const Regions& regions, const Box& face) {
  const auto match = std::ranges::find_if(regions.faces, [&](const Box& box) {
    return compute_overlap(box, face) >= kMinCoveringOverlap && contains_box(get_head_box(box), face);
  });
  return match == regions.faces.end() ? std::nullopt
                                      : std::optional<std::size_t>(match - regions.faces.begin());
}

}  // namespace privacy_relay
