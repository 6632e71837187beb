#pragma once

#include <optional>
#include <string>

#include "foundation/base/buffer.h"

namespace privacy_relay {

// Finds the length that a container declares, from the headers of its top-level elements. Most of libav's
// demuxers report a truncated input like a complete one. It knows MP4 and MOV, Matroska and WebM, AVI, FLV,
// ASF and MXF.
class ContainerLength {
 public:
  // `bytes` start at `position` of the input. Any that are not at get_next_position() are ignored.
  void add_bytes(std::int64_t position, ByteView bytes);

  // The position of the next byte that can change the results, if there is one.
  [[nodiscard]] std::optional<std::int64_t> get_next_position() const;
  // A shorter input is truncated.
  [[nodiscard]] std::int64_t get_min_byte_count() const { return min_byte_count_; }
  // True if an input of get_min_byte_count() is complete. Otherwise more elements could have followed.
  [[nodiscard]] bool is_declared() const { return is_declared_; }
  // Fragmented MP4 marks only its end.
  [[nodiscard]] bool is_declared_in_advance() const { return is_declared_ && !has_fragments_; }

 private:
  // Parses the element at the start of `bytes`, which is at position_. Returns the offset of the next header,
  // or 0 if it needs more bytes or has ended the search.
  using Parser = std::uint64_t (ContainerLength::*)(std::string_view bytes);

  std::uint64_t detect_format(std::string_view bytes);
  std::uint64_t parse_mp4_box(std::string_view bytes);
  std::uint64_t parse_matroska_element(std::string_view bytes);
  std::uint64_t parse_riff_chunk(std::string_view bytes);
  std::uint64_t parse_flv_tag(std::string_view bytes);
  std::uint64_t parse_asf_object(std::string_view bytes);
  std::uint64_t parse_mxf_triplet(std::string_view bytes);

  // Records that the input has `byte_count` bytes from position_ on, and returns that number.
  std::uint64_t require_bytes(std::uint64_t byte_count);
  std::uint64_t end_search();

  Parser parser_ = &ContainerLength::detect_format;
  std::int64_t position_ = 0;
  std::string header_;  // The known bytes from position_ on.
  std::int64_t min_byte_count_ = 0;
  bool is_declared_ = false;
  bool has_fragments_ = false;
};

}  // namespace privacy_relay
