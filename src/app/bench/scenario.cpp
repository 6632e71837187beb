#include "app/bench/scenario.h"

#include <cmath>

#include "app/bench/frame_generator.h"
#include "app/bench/random.h"

namespace privacy_relay::bench {

std::uint32_t StreamGroup::get_tile_count(bool is_keyframe) const {
  const double other_frame_bytes =
      mean_frame_bytes * keyframe_interval / (keyframe_interval - 1 + keyframe_ratio);
  const double frame_bytes = is_keyframe ? other_frame_bytes * keyframe_ratio : other_frame_bytes;
  return static_cast<std::uint32_t>(std::max(1.0, std::round((frame_bytes - kHeaderBytes) / kTileBytes)));
}

double StreamGroup::get_bytes_per_second() const {
  const double mean_tile_count =
      (get_tile_count(true) + (keyframe_interval - 1.0) * get_tile_count(false)) / keyframe_interval;
  return (kHeaderBytes + mean_tile_count * kTileBytes) * frames_per_second;
}

bool Event::requires_quarantine() const {
  return action == EventAction::kFault && probability == 1 && !period &&
         (mode != "slow" || delay > kMaxFrameDelay);
}

std::uint32_t Scenario::get_node_count(NodeKind kind) const {
  switch (kind) {
    case NodeKind::kWorker:
      return worker_count;
    case NodeKind::kRelay:
      return relay_count;
    case NodeKind::kController:
      return kControllerCount;
    case NodeKind::kStore:
      return kStoreCount;
  }
  return 0;
}

double Scenario::get_worker_slowdown(std::uint32_t worker_index) const {
  return 1 +
         worker_speed_spread * (2 * Random{seed, kWorkerSpeedPurpose, worker_index}.generate_fraction() - 1);
}

}  // namespace privacy_relay::bench
