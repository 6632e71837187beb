#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "gateway/mask_gate.h"
#include "media/video/codec_process.h"

namespace privacy_relay::gateway {

// One stream's encoder process, and the thread that masks its pictures.
class OutputStage {
 public:
  // `on_end` runs on the stage's thread, and gets the cause of a failure or an empty string. Throws
  // std::runtime_error if the process cannot be started.
  OutputStage(const CodecEndpoint& endpoint, bool has_sound, std::function<void(std::string)> on_end);
  ~OutputStage() { stop(); }

  // Returns false, and discards `frame`, if the encoder is several seconds behind.
  [[nodiscard]] bool push_frame(EncoderInput frame);
  // Neither waits, and `on_end` follows. finish() lets the encoder complete the queued frames.
  void finish();
  void stop();

 private:
  // Blocks. Returns nullopt after the last frame.
  [[nodiscard]] std::optional<EncoderInput> pop_frame();

  std::unique_ptr<CodecProcess> encoder_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::deque<EncoderInput> frames_;
  bool is_finishing_ = false;
  std::jthread thread_;
};

}  // namespace privacy_relay::gateway
