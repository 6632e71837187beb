#pragma once

#include "content/detect/regions.h"
#include "content/transform/seeded_random.h"
#include "worker/frame_processor.h"

namespace privacy_relay::worker {

// Corrupts encoded Regions. It never changes the binding, so only a check of the content can expose it.
class RegionCorrupter final : public OutputCorrupter {
 public:
  RegionCorrupter(std::size_t embedding_length, std::uint64_t seed)
      : embedding_length_(embedding_length), random_(seed) {}

  void corrupt_output(FaultMode mode, const Buffer& input, BoundOutput& output) override;

 private:
  [[nodiscard]] Buffer skip_strangers(const Buffer& input, const Buffer& output) const;

  std::size_t embedding_length_;
  SeededRandom random_;
  Buffer previous_output_;
};

}  // namespace privacy_relay::worker
