// A gateway's frame, and a relay's answer to it. thumbnail.proto has the messages.
//   thumbnail: "THM1" | u32 header_bytes, little-endian | ThumbnailHeader | compressed payload for workers
//   mask:      "MSK1" | BoundMask
#pragma once

#include "content/detect/decoy_band.h"
#include "content/detect/frame_mask.h"

namespace privacy_relay {

struct ThumbnailHeader {
  PictureSize size;  // Of the picture that the gateway keeps.
  bool is_creator_only = false;
  int detection_height = 0;
  DecoyPattern decoy_pattern{};
  RecognitionModelId model_id{};
  std::vector<FaceDescription> candidates;  // In the pixels of the payload.
  // The faces that the gateway has found in the payload, if it has searched around each candidate.
  std::optional<std::vector<Box>> own_faces;
};

struct Thumbnail {
  ThumbnailHeader header;
  Buffer payload;  // From compress_payload().
};

struct BoundMask {
  StreamId stream{};
  SequenceNumber sequence{};
  Hash128 input_hash;
  FrameMask regions;
  RecognitionModelId model_id{};  // Of the creator's registered faces, or 0 if there is none.
};

[[nodiscard]] std::string encode_thumbnail(const ThumbnailHeader& header, ByteView payload);
// Returns nullopt if `frame` is malformed. It does not decompress the payload.
[[nodiscard]] std::optional<Thumbnail> decode_thumbnail(const Buffer& frame);

[[nodiscard]] Buffer encode_mask(const BoundMask& mask);
// Returns nullopt if `bytes` is malformed.
[[nodiscard]] std::optional<BoundMask> decode_mask(ByteView bytes);

}  // namespace privacy_relay
