#include "worker/region_processor.h"

#include <list>
#include <mutex>

#include "content/detect/canary_scene.h"
#include "content/detect/compressed_payload.h"
#include "worker/region_corrupter.h"

namespace privacy_relay::worker {
namespace {

class RegionProcessor final : public FrameProcessor {
 public:
  RegionProcessor(const PrivacyRelayDetector& plugin, const VideoConfig& config, std::size_t slot_count) {
    while (idle_detectors_.size() < slot_count) {
      Detector& detector = idle_detectors_.emplace_back(plugin, config.model_directory);
      model_ = detector.get_model();
      // A detector's first picture is several times slower, which admission would take for a slow pool.
      const Buffer picture = CanaryScene(model_, static_cast<int>(config.detection_height), 0, false)
                                 .draw_payload(SearchMode::kAllOrientations);
      if (!find_regions(detector, picture.view())) {
        throw std::runtime_error("the detector fails on a canary picture, so this worker cannot start");
      }
    }
  }

  [[nodiscard]] TransformVersion get_version() const override { return model_.get_version(); }

  // Only relays have reference faces.
  [[nodiscard]] LoadedFace load_face(std::string_view /*reference*/) const override { return nullptr; }

  [[nodiscard]] std::size_t get_max_output_bytes(std::size_t /*input_bytes*/) const override {
    return kMaxRegionsBytes;
  }

  [[nodiscard]] std::optional<std::size_t> process_frame(const void* /*face*/, ByteView input,
                                                         MutableByteView output) const override {
    const std::optional<Buffer> decompressed = decompress_payload(input);
    if (decompressed) {
      input = decompressed->view();
    } else if (!validate_picture(input)) {
      return std::nullopt;
    }
    std::list<Detector> borrowed;
    std::unique_lock lock(mutex_);
    borrowed.splice(borrowed.begin(), idle_detectors_, idle_detectors_.begin());
    lock.unlock();
    const std::optional<Regions> regions = find_regions(borrowed.front(), input);
    lock.lock();
    idle_detectors_.splice(idle_detectors_.begin(), borrowed);
    if (!regions) {
      return std::nullopt;
    }
    const std::string bytes = encode_regions(*regions);
    std::ranges::copy(bytes, output.begin());
    return bytes.size();
  }

  [[nodiscard]] std::unique_ptr<OutputCorrupter> create_corrupter(std::uint64_t seed) const override {
    return std::make_unique<RegionCorrupter>(model_.embedding_length, seed);
  }

 private:
  FaceModel model_;
  mutable std::mutex mutex_;
  mutable std::list<Detector>
      idle_detectors_;  // The most recently used is first, because it is in the cache.
};

}  // namespace

std::shared_ptr<const FrameProcessor> create_region_processor(const PrivacyRelayDetector& plugin,
                                                              const VideoConfig& config,
                                                              std::size_t slot_count) {
  return std::make_shared<RegionProcessor>(plugin, config, slot_count);
}

}  // namespace privacy_relay::worker
