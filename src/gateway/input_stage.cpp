#include "gateway/input_stage.h"

#include <poll.h>

#include "foundation/net/event_loop.h"
#include "media/video/frame_pacer.h"

namespace privacy_relay::gateway {
namespace {

// It exceeds the time of a model's first use.
constexpr Duration kMaxBacklog = 500ms;

// Keeps each piece of sound for the picture of its time, so that it does not overtake a backlog of pictures.
class SoundQueue {
 public:
  void add_piece(CodecRecord piece) {
    byte_count_ += count_bytes(piece);
    pieces_.push_back(std::move(piece));
    for (; byte_count_ > kMaxBytes; pieces_.pop_front()) {
      byte_count_ -= count_bytes(pieces_.front());
    }
  }

  [[nodiscard]] std::vector<CodecRecord> take_pieces(std::chrono::microseconds last_timestamp) {
    std::vector<CodecRecord> taken;
    for (; !pieces_.empty() && pieces_.front().header.timestamp <= last_timestamp; pieces_.pop_front()) {
      byte_count_ -= count_bytes(pieces_.front());
      taken.push_back(std::move(pieces_.front()));
    }
    return taken;
  }

 private:
  // 2 s of samples.
  static constexpr std::size_t kMaxBytes = sizeof(std::int16_t) * kSoundChannelCount * kSoundSampleRate * 2;

  static std::size_t count_bytes(const CodecRecord& piece) { return sizeof(piece) + piece.bytes.size(); }

  std::deque<CodecRecord> pieces_;
  std::size_t byte_count_ = 0;
};

// Waits for input, and if `pacer` has a picture, at most until that is due.
bool wait_for_input(int descriptor, const FramePacer& pacer) {
  const auto timeout =
      std::chrono::ceil<std::chrono::milliseconds>(pacer.get_retry_time() - read_boot_clock());
  pollfd request{.fd = descriptor, .events = POLLIN};
  return poll(&request, 1, pacer.is_empty() ? -1 : static_cast<int>(std::max(timeout, 0ms).count())) == 1;
}

}  // namespace

EmbedderPool::EmbedderPool(const Config& config)
    : plugin_(Detector::load_plugin(config.transforms.at(0))),
      model_directory_(config.video.model_directory) {
  std::ignore = acquire_embedder();
}

std::shared_ptr<FaceEmbedder> EmbedderPool::acquire_embedder() {
  std::unique_ptr<FaceEmbedder> embedder;
  if (const std::lock_guard lock(mutex_); !idle_embedders_.empty()) {
    embedder = std::move(idle_embedders_.back());
    idle_embedders_.pop_back();
  }
  if (!embedder) {
    embedder = std::make_unique<FaceEmbedder>(plugin_, model_directory_);
  }
  return {embedder.release(), [this](FaceEmbedder* released) {
            const std::lock_guard lock(mutex_);
            idle_embedders_.emplace_back(released);
          }};
}

InputStage::InputStage(const Config& config, InputOptions options, EmbedderPool& embedders,
                       Callbacks callbacks)
    : config_(config),
      options_(std::move(options)),
      callbacks_(std::move(callbacks)),
      decoder_(CodecProcess::start_gateway_decoder(
          options_.endpoint, static_cast<int>(config.gateway.max_height),
          config.gateway.max_frames_per_second, config.gateway.is_sound_enabled)),
      thread_([this, &embedders] {
        try {
          read_frames(embedders);
          callbacks_.on_end(decoder_->describe_failure("decoder"));
        } catch (const std::exception& error) {
          stop();
          callbacks_.on_end(error.what());
        }
      }) {}

void InputStage::add_face_hint(FaceHint hint) {
  const std::lock_guard lock(mutex_);
  hints_.push_back(std::move(hint));
}

std::vector<FaceHint> InputStage::take_face_hints() {
  const std::lock_guard lock(mutex_);
  return std::exchange(hints_, {});
}

void InputStage::read_frames(EmbedderPool& embedders) {
  const std::shared_ptr<FaceEmbedder> embedder = embedders.acquire_embedder();
  ThumbnailBuilder builder(*embedder, static_cast<int>(config_.video.detection_height),
                           options_.decoy_secret);
  const double rate = config_.gateway.max_frames_per_second;
  FramePacer pacer(rate, rate * kMaxFrameBytes, InputPacing::kArrival, read_boot_clock());
  SoundQueue sound;
  std::chrono::microseconds timestamp{};
  Duration backlog{};  // By which the thumbnails have taken longer than their pictures last.
  while (true) {
    if (wait_for_input(decoder_->get_descriptor(), pacer)) {
      std::optional<CodecRecord> record = read_codec_record(decoder_->get_descriptor());
      if (!record) {
        return;
      }
      if (record->header.kind == CodecRecordKind::kPicture) {
        if (!parse_picture_header(record->bytes)) {
          throw std::runtime_error("the decoder has written an invalid picture");
        }
        if (pacer.push_frame(Buffer::copy_from(record->bytes))) {
          callbacks_.on_drop();
        }
      } else if (config_.gateway.is_sound_enabled) {
        sound.add_piece(std::move(*record));
      }
    }
    if (const std::optional<Buffer> picture =
            pacer.is_empty() ? std::nullopt : pacer.pop_frame(read_boot_clock())) {
      const ByteView bytes = picture->view();
      const PictureHeader header = parse_picture_header(bytes).value();
      backlog =
          std::max<Duration>(backlog - (header.timestamp - std::exchange(timestamp, header.timestamp)), 0s);
      // The pacer cannot see this backlog, which is in the decoder's input and would grow without bound.
      if (backlog > kMaxBacklog) {
        overload_time_ = read_boot_clock();
        callbacks_.on_drop();
        continue;
      }
      const TimePoint start_time = read_boot_clock();
      callbacks_.on_frame({.source = {{bytes.begin(), bytes.end()}, sound.take_pieces(timestamp)},
                           .thumbnail = builder.build_thumbnail(bytes, options_.policy, take_face_hints())});
      backlog += read_boot_clock() - start_time;
    }
  }
}

}  // namespace privacy_relay::gateway
