#include "media/codec/container_length.h"

#include <algorithm>
#include <bit>

#include "media/codec/byte_parsing.h"

namespace privacy_relay {
namespace {

using namespace std::string_view_literals;

// Sums of two cannot overflow.
constexpr std::uint64_t kMaxElementBytes = std::uint64_t{1} << 60U;
constexpr std::uint64_t kMaxFlvMetadataBytes = 4096;
constexpr std::int64_t kFlvHeaderBytes = 9;
constexpr std::uint64_t kMatroskaSegmentId = 0x18538067;
constexpr std::string_view kAsfHeaderPrefix = "\x30\x26\xb2\x75"sv;
constexpr std::string_view kAsfDataPrefix = "\x36\x26\xb2\x75"sv;
constexpr std::uint64_t kAsfDataHeaderBytes = 50;
// The next byte is 2 in the header partition, and 4 in the footer partition.
constexpr std::string_view kMxfPartitionPrefix = "\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01"sv;

// The length of a Matroska integer is in its first byte.
std::size_t get_integer_bytes(std::string_view bytes) {
  return bytes.empty() ? 1 : std::countl_zero(static_cast<std::uint8_t>(bytes.front())) + 1;
}

}  // namespace

void ContainerLength::add_bytes(std::int64_t position, ByteView bytes) {
  const std::int64_t offset = get_next_position().value_or(-1) - position;
  if (offset < 0 || offset >= std::ssize(bytes)) {
    return;
  }
  header_ += to_string_view(bytes.subspan(offset));
  std::string_view rest = header_;
  while (const std::uint64_t byte_count = parser_ != nullptr ? (this->*parser_)(rest) : 0) {
    consume_bytes(rest, byte_count);
    position_ += static_cast<std::int64_t>(std::min(byte_count, kMaxElementBytes));
  }
  header_.erase(0, header_.size() - rest.size());
}

std::optional<std::int64_t> ContainerLength::get_next_position() const {
  return parser_ != nullptr ? std::optional(position_ + std::ssize(header_)) : std::nullopt;
}

std::uint64_t ContainerLength::require_bytes(std::uint64_t byte_count) {
  min_byte_count_ = std::max(min_byte_count_,
                             position_ + static_cast<std::int64_t>(std::min(byte_count, kMaxElementBytes)));
  return byte_count;
}

std::uint64_t ContainerLength::end_search() {
  parser_ = nullptr;
  return 0;
}

std::uint64_t ContainerLength::detect_format(std::string_view bytes) {
  if (bytes.size() < kMxfPartitionPrefix.size()) {
    return 0;
  }
  const std::string_view box_type = bytes.substr(4, 4);
  if (bytes.starts_with("FLV")) {
    parser_ = &ContainerLength::parse_flv_tag;
    return kFlvHeaderBytes;
  }
  if (box_type == "ftyp" || box_type == "moov" || box_type == "mdat" || box_type == "wide") {
    parser_ = &ContainerLength::parse_mp4_box;
  } else if (bytes.starts_with("\x1a\x45\xdf\xa3")) {
    parser_ = &ContainerLength::parse_matroska_element;
  } else if (bytes.starts_with("RIFF")) {
    parser_ = &ContainerLength::parse_riff_chunk;
  } else if (bytes.starts_with(kAsfHeaderPrefix)) {
    parser_ = &ContainerLength::parse_asf_object;
  } else if (bytes.starts_with(kMxfPartitionPrefix)) {
    parser_ = &ContainerLength::parse_mxf_triplet;
  } else {
    return end_search();
  }
  return (this->*parser_)(bytes);
}

// Phones append data that is no box, so only the boxes that hold the video must fit.
std::uint64_t ContainerLength::parse_mp4_box(std::string_view bytes) {
  if (bytes.size() < 16) {
    return 0;
  }
  std::uint64_t size = consume_big_endian(bytes, 4);
  const std::string_view type = consume_bytes(bytes, 4);
  size = size == 1 ? consume_big_endian(bytes, 8) : size;
  if (size < 8) {
    return end_search();  // 0 extends to the end of the input.
  }
  has_fragments_ |= type == "moof";
  if (type == "moof" || type == "mdat" || type == "mfra") {
    is_declared_ = !has_fragments_ || type == "mfra";
  }
  if (type == "moof") {
    require_bytes(std::min(size, kMaxElementBytes) + 16);  // The start of its mdat.
  }
  return type == "mdat" || type == "moov" ? require_bytes(size) : size;
}

// A live or interrupted recording has a segment of unknown size, and so may its clusters.
std::uint64_t ContainerLength::parse_matroska_element(std::string_view bytes) {
  const std::size_t id_bytes = get_integer_bytes(bytes);
  const std::size_t size_bytes = get_integer_bytes(bytes.substr(std::min(id_bytes, bytes.size())));
  if (id_bytes > 4 || size_bytes > 8) {
    return end_search();
  }
  if (bytes.size() < id_bytes + size_bytes) {
    return 0;
  }
  const std::uint64_t id = consume_big_endian(bytes, id_bytes);
  const std::uint64_t unknown_size = (std::uint64_t{1} << 7 * size_bytes) - 1;
  const std::uint64_t size = consume_big_endian(bytes, size_bytes) & unknown_size;
  if (size == unknown_size || size == 0) {
    return id_bytes + size_bytes;
  }
  const std::uint64_t byte_count = require_bytes(id_bytes + size_bytes + size);
  is_declared_ = id == kMatroskaSegmentId;
  return is_declared_ ? end_search() : byte_count;
}

// An AVI file of over 1 GiB has several RIFF chunks. A writer that cannot seek leaves a size of 0 or 2^32
// - 1.
std::uint64_t ContainerLength::parse_riff_chunk(std::string_view bytes) {
  if (bytes.size() < 8) {
    return 0;
  }
  const bool is_chunk = consume_bytes(bytes, 4) == "RIFF";
  const std::uint64_t size = consume_little_endian(bytes, 4);
  if (!is_chunk || size == 0 || size == UINT32_MAX) {
    return end_search();
  }
  is_declared_ = true;
  return require_bytes(8 + size) + size % 2;
}

// Each tag follows the size of the previous one. The metadata of a finished file has that file's size.
std::uint64_t ContainerLength::parse_flv_tag(std::string_view bytes) {
  constexpr std::size_t kHeaderBytes = 15;
  constexpr std::uint64_t kMetadataType = 18;
  if (bytes.size() < kHeaderBytes) {
    return 0;
  }
  std::string_view fields = bytes.substr(4);
  const std::uint64_t type = consume_big_endian(fields, 1);
  const std::uint64_t byte_count = require_bytes(kHeaderBytes + consume_big_endian(fields, 3));
  if (type != kMetadataType || position_ > kFlvHeaderBytes) {
    return byte_count;
  }
  if (bytes.size() < std::min(byte_count, kMaxFlvMetadataBytes)) {
    return 0;
  }
  std::string_view metadata = bytes.substr(0, std::min(byte_count, kMaxFlvMetadataBytes));
  consume_until(metadata, "\0\10filesize\0"sv);
  const auto file_bytes = std::bit_cast<double>(consume_big_endian(metadata, 8));
  if (!(file_bytes > static_cast<double>(min_byte_count_) && file_bytes < kMaxElementBytes)) {
    return byte_count;
  }
  min_byte_count_ = static_cast<std::int64_t>(file_bytes);
  is_declared_ = true;
  return end_search();
}

// The data object follows the header object. That of a broadcast has no size.
std::uint64_t ContainerLength::parse_asf_object(std::string_view bytes) {
  if (bytes.size() < 24) {
    return 0;
  }
  const std::string_view id = consume_bytes(bytes, 16);
  const std::uint64_t size = consume_little_endian(bytes, 8);
  if (id.starts_with(kAsfHeaderPrefix) && position_ == 0 && size > 0) {
    return require_bytes(size);
  }
  is_declared_ = id.starts_with(kAsfDataPrefix) && size > kAsfDataHeaderBytes;
  require_bytes(is_declared_ ? size : 0);
  return end_search();
}

// A triplet has a key, a BER length and a value. A finished file ends with a footer partition, and its header
// partition may have that position.
std::uint64_t ContainerLength::parse_mxf_triplet(std::string_view bytes) {
  constexpr std::size_t kFooterFieldOffset = 24;
  if (bytes.size() < 16 + 9 + kFooterFieldOffset + 8) {
    return 0;
  }
  const std::string_view key = consume_bytes(bytes, 16);
  const std::uint64_t first_length_byte = consume_big_endian(bytes, 1);
  const std::size_t length_bytes = first_length_byte < 0x80 ? 0 : first_length_byte - 0x80;
  if (!key.starts_with(kMxfPartitionPrefix.substr(0, 4)) || length_bytes > 8) {
    return end_search();
  }
  const std::uint64_t length =
      length_bytes == 0 ? first_length_byte : consume_big_endian(bytes, length_bytes);
  const std::uint64_t byte_count = require_bytes(17 + length_bytes + std::min(length, kMaxElementBytes));
  if (position_ == 0) {
    consume_bytes(bytes, kFooterFieldOffset);
    is_declared_ = require_bytes(consume_big_endian(bytes, 8)) > 0;
  }
  is_declared_ |= key.starts_with(kMxfPartitionPrefix) && key[kMxfPartitionPrefix.size()] == 4;
  return is_declared_ ? end_search() : byte_count;
}

}  // namespace privacy_relay
