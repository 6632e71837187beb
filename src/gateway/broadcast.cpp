#include "gateway/broadcast.h"

#include <spdlog/spdlog.h>

#include "content/detect/compressed_payload.h"

namespace privacy_relay::gateway {
namespace {

// A media server waits 10 s for the answer to an authorization request.
constexpr Duration kAdmissionTimeout = 5s;
constexpr Duration kEndTimeout = 10s;
// Longer than the decoder's own timeout for a silent phone, and than any phone's key frame interval.
constexpr Duration kPictureTimeout = 15s;
// For the encoder, after the last frame.
constexpr Duration kFlushTimeout = 3s;
// Two candidates' embeddings take about 1 KiB.
constexpr std::size_t kThumbnailHeaderBytes = 4096;

std::string format_log_prefix(CreatorId creator) {
  return fmt::format("creator {}: ", to_integer(creator));
}

// Returns an empty string for a normal end, as when a backend or the phone's next connection ends the stream.
std::string describe_failure(const std::optional<wire::Error>& error) {
  if (!error || error->code() == wire::STREAM_TERMINATED || error->code() == wire::STREAM_REPLACED) {
    return {};
  }
  return fmt::format("{}: {}", wire::ErrorCode_Name(error->code()), error->description());
}

}  // namespace

wire::AdmitRequest create_admission_probe(const GatewayContext& context, CreatorId creator) {
  const std::size_t frame_bytes =
      estimate_compressed_bytes(static_cast<int>(context.config.video.detection_height)) +
      kThumbnailHeaderBytes;
  wire::AdmitRequest request;
  request.set_is_probe(true);
  request.set_token(context.tokens.issue_token(Action::kPublish, creator));
  request.set_creator_id(to_integer(creator));
  request.set_format(wire::FRAME_FORMAT_PICTURE);
  request.set_has_thumbnails(true);
  request.set_frames_per_second(context.config.gateway.max_frames_per_second);
  request.set_bytes_per_second(request.frames_per_second() * static_cast<double>(frame_bytes));
  return request;
}

class Broadcast::PublisherEvents final : public PublisherHandler {
 public:
  explicit PublisherEvents(Broadcast& broadcast) : broadcast_(broadcast) {}

  void on_opened() override { broadcast_.handle_open(); }
  void on_finished(const std::optional<wire::Error>& error) override {
    const std::string failure = describe_failure(error);
    broadcast_.publisher_.reset();
    broadcast_.end(failure);
  }

 private:
  Broadcast& broadcast_;
};

class Broadcast::SubscriptionEvents final : public SubscriptionHandler {
 public:
  explicit SubscriptionEvents(Broadcast& broadcast) : broadcast_(broadcast) {}

  void on_frame(const OutputFrame& frame) override { broadcast_.handle_answer(frame); }
  // The subscription resumes from its cursor, and the frame is black if that takes too long.
  void on_protocol_violation(const OutputFrame& /*frame*/, SequenceNumber /*expected*/) override {}
  void on_finished(const std::optional<wire::Error>& error) override {
    const std::string failure = describe_failure(error);
    broadcast_.subscription_.reset();
    broadcast_.end(failure);
  }

 private:
  Broadcast& broadcast_;
};

Broadcast::Broadcast(GatewayContext& context, BroadcastOptions options, std::function<void()> on_phase_change)
    : context_(context),
      options_(std::move(options)),
      on_phase_change_(std::move(on_phase_change)),
      deadline_timer_(context.loop.create_timer([this] { advance_output(); })),
      stall_timer_(context.loop.create_timer([this] { handle_stall(); })),
      publisher_events_(std::make_unique<PublisherEvents>(*this)),
      subscription_events_(std::make_unique<SubscriptionEvents>(*this)) {
  const wire::AdmitRequest request = create_admission_probe(context, options_.creator);
  publisher_ = std::make_unique<Publisher>(
      context.loop, context.controllers,
      PublisherOptions{.creator = options_.creator,
                       .frames_per_second = request.frames_per_second(),
                       .bytes_per_second = request.bytes_per_second(),
                       .get_token = context.create_token_provider(Action::kPublish),
                       .admission_timeout = kAdmissionTimeout,
                       .end_timeout = kEndTimeout,
                       .format = FrameFormat::kPicture,
                       .is_hedging = true,
                       .has_thumbnails = true,
                       .shared_connections = &context.relay_connections},
      *publisher_events_);
}

Broadcast::~Broadcast() = default;

template <typename Argument>
std::function<void(Argument)> Broadcast::bind_to_loop(void (Broadcast::*method)(Argument)) {
  return [&loop = context_.loop, self = std::weak_ptr(self_), method](Argument argument) {
    loop.post([self, method, argument = std::move(argument)]() mutable {
      if (const std::shared_ptr<Broadcast*> broadcast = self.lock()) {
        ((*broadcast)->*method)(std::move(argument));
      }
    });
  };
}

void Broadcast::handle_open() {
  if (phase_ != Phase::kAdmitting) {
    return;
  }
  const wire::Placement& placement = publisher_->get_placement();
  stream_ = StreamId{placement.stream_id()};
  gate_.emplace(stream_);
  subscription_ = context_.subscriber.subscribe(
      {.creator = options_.creator, .first_sequence = SequenceNumber{}, .placement = placement},
      *subscription_events_);
  enter_phase(Phase::kAdmitted);
}

void Broadcast::start_output(std::unique_ptr<OutputStage> previous) {
  output_ = std::move(previous);
  try {
    while (!output_ || !output_->set_end_callback(bind_to_loop(&Broadcast::handle_output_end))) {
      output_ = std::make_unique<OutputStage>(
          CodecEndpoint{options_.output_url, format_log_prefix(options_.creator)},
          context_.config.gateway.is_sound_enabled);
    }
  } catch (const std::runtime_error& error) {
    output_.reset();
    end(error.what());
  }
}

std::unique_ptr<OutputStage> Broadcast::release_output() {
  if (!output_ || !failure_.empty()) {
    return nullptr;
  }
  output_->set_end_callback(nullptr);
  return std::move(output_);
}

void Broadcast::start_media(int input_descriptor) {
  try {
    input_ = std::make_unique<InputStage>(
        context_.config,
        InputOptions{{options_.input_url, format_log_prefix(options_.creator), input_descriptor},
                     options_.policy,
                     context_.loop.generate_random()},
        context_.embedders,
        InputStage::Callbacks{bind_to_loop(&Broadcast::publish_frame),
                              [&frames = context_.dropped_frames] { frames.Increment(); },
                              bind_to_loop(&Broadcast::handle_input_end)});
    stall_timer_->arm_at(context_.loop.now() + kPictureTimeout);
    enter_phase(Phase::kReading);
  } catch (const std::runtime_error& error) {
    end(error.what());
  }
}

void Broadcast::publish_frame(PreparedFrame frame) {
  if (phase_ == Phase::kReading) {
    enter_phase(Phase::kConfirming);
  }
  // Within a stream, the encoder scales each picture to the size of the first.
  if (phase_ == Phase::kLive && !std::exchange(has_published_, true)) {
    const PictureSize size = parse_picture_header(frame.source.picture).value().size;
    while (phase_ == Phase::kLive && !output_->select_size(size)) {
      release_output().reset();
      start_output(nullptr);
    }
  }
  if (phase_ != Phase::kLive) {
    return;
  }
  // The deadline starts before a relay can judge the frame, so that no mask outlives a force-black by more.
  const TimePoint now = context_.loop.now();
  stall_timer_->arm_at(now + kPictureTimeout);
  const ByteView thumbnail = to_bytes(frame.thumbnail);
  context_.thumbnail_bytes.Increment(static_cast<double>(thumbnail.size()));
  gate_.value().add_frame(publisher_->publish_frame(Buffer::copy_from(thumbnail)), std::move(frame.source),
                          compute_hash(thumbnail), now);
  advance_output();
}

void Broadcast::handle_answer(const OutputFrame& frame) {
  const TimePoint now = context_.loop.now();
  const std::optional<BoundMask> mask = frame.black_reason ? std::nullopt : decode_mask(frame.payload.view());
  if (std::exchange(black_reason_, frame.black_reason) != frame.black_reason && frame.black_reason) {
    spdlog::info("{}the relay answers black from frame {}: {}", format_log_prefix(options_.creator),
                 to_integer(frame.sequence), get_name(*frame.black_reason));
  }
  if (const std::optional<MaskGate::Resolution> resolution =
          gate_.value().resolve_frame(frame.sequence, mask, now)) {
    context_.mask_delay.Observe(to_seconds(resolution->delay));
    if (input_) {
      input_->add_face_hint(create_face_hint(mask.value(), resolution->size));
    }
  }
  advance_output();
}

void Broadcast::handle_input_end(std::string failure) {  // NOLINT(performance-unnecessary-value-param)
  input_.reset();
  end(failure);
}

void Broadcast::handle_output_end(std::string failure) {  // NOLINT(performance-unnecessary-value-param)
  output_.reset();
  end(failure);
}

void Broadcast::handle_stall() {
  if (phase_ < Phase::kEnding) {
    end(fmt::format("the decoder has written no picture for {} s", kPictureTimeout / 1s));
  } else if (output_ && !failure_.empty()) {
    output_->stop();
  }
}

void Broadcast::end(const std::string& failure) {
  if (phase_ < Phase::kEnding) {
    failure_ = failure;
    if (input_) {
      input_->stop();
    }
    if (publisher_) {
      publisher_->finish();
    }
    stall_timer_->arm_at(context_.loop.now() + kFlushTimeout);
    enter_phase(Phase::kEnding);
  }
  deadline_timer_->arm_at(context_.loop.now());
}

void Broadcast::advance_output() {
  while (std::optional<EncoderInput> frame = gate_ ? gate_->pop_frame(context_.loop.now()) : std::nullopt) {
    (frame->is_black() ? context_.black_frames : context_.verified_frames).Increment();
    if (output_ && !output_->push_frame(std::move(*frame))) {
      output_->stop();
      end("the encoder has stopped reading pictures");
    }
  }
  if (const std::optional<TimePoint> deadline = gate_ ? gate_->get_next_deadline() : std::nullopt) {
    deadline_timer_->arm_at(*deadline);
  } else if (phase_ == Phase::kEnding && output_ && !failure_.empty()) {
    output_->finish();
  } else if (phase_ == Phase::kEnding && !input_ && !publisher_) {
    enter_phase(Phase::kEnded);
  }
}

void Broadcast::enter_phase(Phase phase) {
  phase_ = phase;
  on_phase_change_();
}

}  // namespace privacy_relay::gateway
