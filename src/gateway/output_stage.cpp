#include "gateway/output_stage.h"

#include "foundation/net/event_loop.h"

namespace privacy_relay::gateway {
namespace {

// 3 s at 30 frames/s.
constexpr std::size_t kMaxQueuedFrameCount = 90;

}  // namespace

OutputStage::OutputStage(const CodecEndpoint& endpoint, bool has_sound)
    : encoder_(CodecProcess::start_gateway_encoder(endpoint, has_sound)), thread_([this] {
        for (std::optional<EncoderInput> frame = pop_frame();
             frame && frame->write_to_encoder(encoder_->get_descriptor(), read_boot_clock());) {
          frame = pop_frame();
        }
        const std::string failure = encoder_->describe_failure("encoder");
        const std::lock_guard lock(mutex_);
        has_ended_ = true;
        if (on_end_) {
          on_end_(failure);
        }
      }) {}

bool OutputStage::set_end_callback(std::function<void(std::string)> on_end) {
  const std::lock_guard lock(mutex_);
  on_end_ = std::move(on_end);
  return !has_ended_;
}

bool OutputStage::push_frame(EncoderInput frame) {
  const std::lock_guard lock(mutex_);
  if (frames_.size() >= kMaxQueuedFrameCount) {
    return false;
  }
  frames_.push_back(std::move(frame));
  has_changed_.notify_one();
  return true;
}

void OutputStage::finish() {
  const std::lock_guard lock(mutex_);
  is_finishing_ = true;
  has_changed_.notify_one();
}

void OutputStage::stop() {
  encoder_->kill_process();
  finish();
}

std::optional<EncoderInput> OutputStage::pop_frame() {
  std::unique_lock lock(mutex_);
  has_changed_.wait(lock, [this] { return is_finishing_ || !frames_.empty(); });
  if (frames_.empty()) {
    return std::nullopt;
  }
  EncoderInput frame = std::move(frames_.front());
  frames_.pop_front();
  return frame;
}

}  // namespace privacy_relay::gateway
