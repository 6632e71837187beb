#include "app/bench/viewer.h"

namespace privacy_relay::bench {
namespace {

constexpr Duration kRejoinDelay = 1s;

}  // namespace

Viewer::Viewer(LoadContext& context, const Source& source, std::optional<Duration> read_interval)
    : context_(context),
      source_(source),
      read_interval_(read_interval),
      frame_count_(context.statistics.details[read_interval ? "viewers/slow_frames" : "viewers/frames"]),
      blank_frame_count_(context.statistics.details["viewers/blank_frames"]),
      controllers_(context.create_controller_session()),
      subscriber_(context.runtime, *controllers_, context.options.get_subscribe_token),
      timer_(context.runtime.create_timer([this] { handle_timer(); })) {
  checker_.emplace(source_.get_planted_stream(), context_.statistics.violations);
  handle_timer();
}

void Viewer::handle_timer() {
  subscriber_.set_reading_enabled(true);
  if (!subscription_) {
    const wire::Placement& placement = source_.get_placement();
    subscription_ =
        subscriber_.subscribe({CreatorId{placement.creator_id()}, std::nullopt, placement}, *this);
  }
}

void Viewer::on_subscribed(StreamId /*stream*/, SequenceNumber first_sequence) {
  checker_.emplace(source_.get_planted_stream(), context_.statistics.violations, to_integer(first_sequence));
}

void Viewer::on_frame(const OutputFrame& frame) {
  if (!checker_->check_frame(observe_frame(frame))) {
    return;
  }
  const Duration due_time = source_.get_due_time(to_integer(frame.sequence));
  const bool is_measured = due_time >= context_.scenario.warmup;
  frame_count_ += is_measured ? 1 : 0;
  if (read_interval_) {
    subscriber_.set_reading_enabled(false);
    timer_->arm_at(context_.runtime.now() + *read_interval_);
  } else if (is_measured && (frame.black_reason || context_.get_elapsed_time() - due_time > kMaxFrameDelay)) {
    ++blank_frame_count_;
  }
}

void Viewer::on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) {
  checker_->check_rejected_frame(observe_frame(frame), to_integer(expected));
}

void Viewer::on_finished(const std::optional<wire::Error>& error) {
  if (!error) {
    timer_->cancel();
    return;
  }
  context_.record_error(read_interval_ ? "slow viewer" : "viewer", *error);
  timer_->arm_at(context_.runtime.now() + kRejoinDelay);
  subscription_.reset();
}

}  // namespace privacy_relay::bench
