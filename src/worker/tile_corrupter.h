#pragma once

#include <cstdint>

#include "content/transform/seeded_random.h"
#include "worker/frame_processor.h"

namespace privacy_relay::worker {

// Corrupts the output frames of a Transform.
class TileCorrupter final : public OutputCorrupter {
 public:
  TileCorrupter(const Transform& transform, std::uint64_t seed) : transform_(transform), random_(seed) {}

  void corrupt_output(FaultMode mode, const Buffer& input, BoundOutput& output) override;

 private:
  void replace_with_stale_output(BoundOutput& output);
  void fill_with_garbage(MutableByteView frame);
  void flip_bit(MutableByteView frame);
  void restore_stranger(ByteView input, MutableByteView frame);
  // In half of the calls, replaces the checksum with that of the corrupted tiles.
  void maybe_update_checksum(MutableByteView frame);

  Transform transform_;
  SeededRandom random_;
  BoundOutput previous_output_;
};

}  // namespace privacy_relay::worker
