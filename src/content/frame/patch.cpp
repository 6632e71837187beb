#include "content/frame/patch.h"

#include <algorithm>
#include <cstring>

#include "content/frame/frame.h"

namespace privacy_relay {
namespace {

template <typename Value>
std::uint8_t* write_value(std::uint8_t* position, const Value& value) {
  std::memcpy(position, &value, sizeof(value));
  return position + sizeof(value);
}

// Requires bytes.size() >= sizeof(Value).
template <typename Value>
Value consume_value(ByteView& bytes) {
  Value value{};
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(value));
  bytes = bytes.subspan(sizeof(value));
  return value;
}

}  // namespace

std::optional<Buffer> create_patch(ByteView input, ByteView output) {
  if (input.size() != output.size()) {
    return std::nullopt;
  }
  PatchRegions regions;
  std::size_t patch_size = sizeof(Hash128);
  // The frame's header and each of its tiles are compared as a whole.
  for (std::size_t offset = 0, end = kFrameHeaderBytes; offset < input.size();
       offset = end, end += kTileBytes) {
    const auto byte_count = static_cast<std::uint32_t>(std::min(end, input.size()) - offset);
    if (std::memcmp(&input[offset], &output[offset], byte_count) == 0) {
      continue;
    }
    if (regions.empty() || regions.back().offset + regions.back().byte_count != offset) {
      regions.push_back({static_cast<std::uint32_t>(offset), 0});
      patch_size += sizeof(PatchRegion);
    }
    regions.back().byte_count += byte_count;
    patch_size += byte_count;
  }
  if (patch_size >= output.size()) {
    return std::nullopt;
  }
  Buffer patch = Buffer::allocate(patch_size);
  std::uint8_t* position = write_value(patch.mutable_view().data(), compute_hash(output));
  for (const PatchRegion& region : regions) {
    position = std::copy_n(&output[region.offset], region.byte_count, write_value(position, region));
  }
  return patch;
}

std::optional<PatchedFrame> apply_patch(ByteView input, ByteView patch) {
  if (patch.size() < sizeof(Hash128)) {
    return std::nullopt;
  }
  const auto claimed_hash = consume_value<Hash128>(patch);
  Buffer frame = Buffer::copy_from(input);
  PatchRegions regions;
  for (std::size_t end = 0; !patch.empty();) {
    if (patch.size() < sizeof(PatchRegion)) {
      return std::nullopt;
    }
    const auto region = consume_value<PatchRegion>(patch);
    const std::size_t region_end = std::size_t{region.offset} + region.byte_count;
    if (region.byte_count == 0 || region.byte_count > patch.size() || region.offset < end ||
        region_end > input.size()) {
      return std::nullopt;
    }
    std::memcpy(&frame.mutable_view()[region.offset], patch.data(), region.byte_count);
    patch = patch.subspan(region.byte_count);
    end = region_end;
    regions.push_back(region);
  }
  const Hash128 hash = compute_hash(frame.view());
  if (hash != claimed_hash) {
    return std::nullopt;
  }
  return PatchedFrame{std::move(frame), hash, std::move(regions)};
}

}  // namespace privacy_relay
