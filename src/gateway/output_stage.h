#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "gateway/mask_gate.h"
#include "media/video/codec_process.h"

namespace privacy_relay::gateway {

// A creator's encoder process, and the thread that masks its pictures. The creator's next stream takes it
// over, so that the viewers' timeline has no gap.
class OutputStage {
 public:
  // Throws std::runtime_error if the process cannot be started.
  OutputStage(const CodecEndpoint& endpoint, bool has_sound);
  ~OutputStage() { stop(); }

  // `on_end` runs on the stage's thread, and gets the cause of a failure or an empty string. It may be null.
  // Returns false if the stage has already ended.
  bool set_end_callback(std::function<void(std::string)> on_end);
  // The first call sets the size of the output. Returns false if `size` is another.
  [[nodiscard]] bool select_size(PictureSize size) { return (size_ = size_.value_or(size)) == size; }

  // Returns false, and discards `frame`, if the encoder is several seconds behind.
  [[nodiscard]] bool push_frame(EncoderInput frame);
  // Neither waits, and `on_end` follows. finish() lets the encoder complete the queued frames.
  void finish();
  void stop();

 private:
  // Blocks. Returns nullopt after the last frame.
  [[nodiscard]] std::optional<EncoderInput> pop_frame();

  std::unique_ptr<CodecProcess> encoder_;
  std::optional<PictureSize> size_;
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::deque<EncoderInput> frames_;
  bool is_finishing_ = false;
  bool has_ended_ = false;
  std::function<void(std::string)> on_end_;
  std::jthread thread_;
};

}  // namespace privacy_relay::gateway
