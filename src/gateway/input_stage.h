#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>

#include "gateway/mask_gate.h"
#include "gateway/thumbnail_builder.h"
#include "media/video/codec_process.h"

namespace privacy_relay::gateway {

struct InputOptions {
  CodecEndpoint endpoint;
  MaskingPolicy policy = MaskingPolicy::kCreatorOnly;
  std::uint64_t decoy_secret = 0;
};

struct PreparedFrame {
  SourceFrame source;
  std::string thumbnail;
};

// Keeps the models of ended streams, because loading them delays a stream's first picture. Thread-safe.
class EmbedderPool {
 public:
  // Throws std::runtime_error if the models cannot be loaded.
  explicit EmbedderPool(const Config& config);

  // The result returns to the pool, which must outlive it. Throws as the constructor does.
  [[nodiscard]] std::shared_ptr<FaceEmbedder> acquire_embedder();

 private:
  const PrivacyRelayDetector& plugin_;
  std::filesystem::path model_directory_;
  std::mutex mutex_;
  std::vector<std::unique_ptr<FaceEmbedder>> idle_embedders_;
};

// One stream's decoder process, and the thread that paces its pictures and builds their thumbnails.
class InputStage {
 public:
  // All run on the stage's thread. `on_end` is the last, and gets the cause of a failure or an empty string.
  struct Callbacks {
    std::function<void(PreparedFrame)> on_frame;
    std::function<void()> on_drop;  // Of a picture that has waited too long.
    std::function<void(std::string)> on_end;
  };

  // Throws std::runtime_error if the process cannot be started.
  InputStage(const Config& config, InputOptions options, EmbedderPool& embedders, Callbacks callbacks);
  ~InputStage() { stop(); }

  void add_face_hint(FaceHint hint);
  // When the thread has last dropped a picture because it is slower than real time.
  [[nodiscard]] TimePoint get_overload_time() const { return overload_time_; }
  // Does not wait. `on_end` follows.
  void stop() { decoder_->kill_process(); }

 private:
  void read_frames(EmbedderPool& embedders);
  [[nodiscard]] std::vector<FaceHint> take_face_hints();

  const Config& config_;
  InputOptions options_;
  Callbacks callbacks_;
  std::unique_ptr<CodecProcess> decoder_;
  std::mutex mutex_;
  std::vector<FaceHint> hints_;
  std::atomic<TimePoint> overload_time_ = TimePoint::min();
  std::jthread thread_;
};

}  // namespace privacy_relay::gateway
