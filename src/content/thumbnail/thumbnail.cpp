#include "content/thumbnail/thumbnail.h"

#include <cstring>

#include "content/thumbnail/thumbnail.pb.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kPrefixBytes = kThumbnailMagic.size() + sizeof(std::uint32_t);
// Far beyond any picture, and small enough that no sum or product of two coordinates overflows.
constexpr int kMaxCoordinate = 1 << 24;
constexpr std::uint32_t kMinDetectionHeight = 180;
constexpr std::uint32_t kMaxDetectionHeight = 1080;

using WireBoxes = google::protobuf::RepeatedPtrField<wire::PixelBox>;

void write_box(const Box& box, wire::PixelBox& message) {
  message.set_left(box.left);
  message.set_top(box.top);
  message.set_width(box.width);
  message.set_height(box.height);
}

void write_boxes(const std::vector<Box>& boxes, WireBoxes& messages) {
  for (const Box& box : boxes) {
    write_box(box, *messages.Add());
  }
}

Box read_box(const wire::PixelBox& message) {
  return {std::clamp(message.left(), -kMaxCoordinate, kMaxCoordinate),
          std::clamp(message.top(), -kMaxCoordinate, kMaxCoordinate),
          std::clamp(message.width(), 0, kMaxCoordinate), std::clamp(message.height(), 0, kMaxCoordinate)};
}

std::vector<Box> read_boxes(const WireBoxes& messages) {
  std::vector<Box> boxes;
  std::ranges::transform(messages, std::back_inserter(boxes), read_box);
  return boxes;
}

bool is_in_range(const Box& face) {
  constexpr Box kBounds{-kMaxPictureSide, -kMaxPictureSide, 3 * kMaxPictureSide, 3 * kMaxPictureSide};
  return face.get_area() > 0 && contains_box(kBounds, face);
}

}  // namespace

std::string encode_thumbnail(const ThumbnailHeader& header, ByteView payload) {
  wire::ThumbnailHeader message;
  message.set_width(header.size.width);
  message.set_height(header.size.height);
  message.set_is_creator_only(header.is_creator_only);
  message.set_detection_height(header.detection_height);
  message.set_decoy_pattern(to_integer(header.decoy_pattern));
  message.set_model_id(to_integer(header.model_id));
  for (const FaceDescription& face : header.candidates) {
    wire::CandidateFace& candidate = *message.add_candidates();
    write_box(face.face, *candidate.mutable_face());
    write_box(face.outline, *candidate.mutable_outline());
    candidate.mutable_embedding()->Add(face.embedding.begin(), face.embedding.end());
  }
  if (header.own_faces) {
    write_boxes(*header.own_faces, *message.mutable_own_search()->mutable_faces());
  }
  const auto header_bytes = static_cast<std::uint32_t>(message.ByteSizeLong());
  std::string frame(kThumbnailMagic);
  frame.append(reinterpret_cast<const char*>(&header_bytes), sizeof(header_bytes));
  message.AppendToString(&frame);
  return frame.append(to_string_view(payload));
}

std::optional<Thumbnail> decode_thumbnail(const Buffer& frame) {
  if (frame.size() < kPrefixBytes || frame.size() > kMaxFrameBytes || !is_thumbnail(frame.view())) {
    return std::nullopt;
  }
  std::uint32_t header_bytes = 0;
  std::memcpy(&header_bytes, frame.data() + kThumbnailMagic.size(), sizeof(header_bytes));
  wire::ThumbnailHeader message;
  if (header_bytes >= frame.size() - kPrefixBytes ||
      !message.ParseFromArray(frame.data() + kPrefixBytes, static_cast<int>(header_bytes))) {
    return std::nullopt;
  }
  ThumbnailHeader header{.size = {static_cast<int>(message.width()), static_cast<int>(message.height())},
                         .is_creator_only = message.is_creator_only(),
                         .detection_height = static_cast<int>(message.detection_height()),
                         .decoy_pattern = static_cast<DecoyPattern>(message.decoy_pattern()),
                         .model_id = RecognitionModelId{message.model_id()}};
  for (const wire::CandidateFace& candidate : message.candidates()) {
    header.candidates.push_back({read_box(candidate.face()),
                                 read_box(candidate.outline()),
                                 {candidate.embedding().begin(), candidate.embedding().end()}});
  }
  const std::vector<Box> own_faces = read_boxes(message.own_search().faces());
  if (message.has_own_search()) {
    header.own_faces = own_faces;
  }
  const bool is_valid =
      is_valid_picture_size(header.size) && message.detection_height() >= kMinDetectionHeight &&
      message.detection_height() <= kMaxDetectionHeight && is_valid_decoy_pattern(message.decoy_pattern()) &&
      header.candidates.size() <= kMaxShownCount &&
      std::ranges::all_of(header.candidates, is_in_range, &FaceDescription::face) &&
      std::ranges::all_of(header.candidates, is_outline_on_face) && own_faces.size() < kMaxFaceCount &&
      std::ranges::all_of(own_faces, is_in_range);
  return is_valid ? std::optional(Thumbnail{std::move(header), frame.slice(kPrefixBytes + header_bytes)})
                  : std::nullopt;
}

Buffer encode_mask(const BoundMask& mask) {
  const FrameMask& regions = mask.regions;
  wire::BoundMask message;
  message.set_stream_id(to_integer(mask.stream));
  message.set_sequence(to_integer(mask.sequence));
  message.set_input_hash_low(mask.input_hash.low);
  message.set_input_hash_high(mask.input_hash.high);
  message.set_shows_scene(regions.mask.shows_scene);
  message.set_face_version(to_integer(regions.face_version));
  message.set_has_all_covers(regions.has_all_covers);
  write_boxes(regions.mask.hidden_boxes, *message.mutable_hidden_boxes());
  for (const ShownFace& shown : regions.mask.shown_faces) {
    wire::ShownFace& entry = *message.add_shown_faces();
    write_box(shown.outline, *entry.mutable_outline());
    write_box(shown.face, *entry.mutable_face());
    entry.set_person_key(shown.person_key);
    entry.set_similarity(shown.similarity);
  }
  write_boxes(regions.mask.strangers, *message.mutable_strangers());
  write_boxes(regions.similar_faces, *message.mutable_similar_faces());
  write_boxes(regions.dissimilar_faces, *message.mutable_dissimilar_faces());
  message.set_model_id(to_integer(mask.model_id));
  return Buffer::copy_from(to_bytes(std::string(kMaskMagic) + message.SerializeAsString()));
}

std::optional<BoundMask> decode_mask(ByteView bytes) {
  wire::BoundMask message;
  if (!is_mask(bytes) || !message.ParseFromArray(bytes.data() + kMaskMagic.size(),
                                                 static_cast<int>(bytes.size() - kMaskMagic.size()))) {
    return std::nullopt;
  }
  std::vector<ShownFace> shown_faces;
  for (const wire::ShownFace& entry : message.shown_faces()) {
    shown_faces.push_back(
        {read_box(entry.outline()), read_box(entry.face()), entry.person_key(), entry.similarity()});
  }
  return BoundMask{.stream = StreamId{message.stream_id()},
                   .sequence = SequenceNumber{message.sequence()},
                   .input_hash = {message.input_hash_low(), message.input_hash_high()},
                   .regions = {.mask = {.shows_scene = message.shows_scene(),
                                        .hidden_boxes = read_boxes(message.hidden_boxes()),
                                        .shown_faces = std::move(shown_faces),
                                        .strangers = read_boxes(message.strangers())},
                               .similar_faces = read_boxes(message.similar_faces()),
                               .dissimilar_faces = read_boxes(message.dissimilar_faces()),
                               .face_version = FaceVersion{message.face_version()},
                               .has_all_covers = message.has_all_covers()},
                   .model_id = RecognitionModelId{message.model_id()}};
}

}  // namespace privacy_relay
