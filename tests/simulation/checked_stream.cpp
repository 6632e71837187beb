#include "simulation/checked_stream.h"

#include <algorithm>

#include "app/bench/load_context.h"
#include "simulation/fault_schedule.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kMaxLiveOutputAge = 500ms;
constexpr Duration kResubscribeDelay = 100ms;
constexpr double kMeanStallIntervalSeconds = 40;

std::string get_token(CreatorId /*creator*/) {
  return "token";
}

std::string format_error(const std::optional<wire::Error>& error) {
  return error ? wire::ErrorCode_Name(error->code()) + " (" + error->description() + ")" : "no error";
}

}  // namespace

// Subscribes from sequence number 0, and resumes after an error for as long as the publisher exists.
class CheckedStream::Receiver : private SubscriptionHandler {
 public:
  Receiver(CheckedStream& stream, Duration delay)
      : stream_(stream),
        host_(stream.environment_.subscriber_host),
        checker_(stream.planted_stream_, violations_),
        controllers_(host_, stream.context_.cluster.get_config().get_controller_addresses()),
        subscriber_(host_, controllers_, get_token),
        timer_(host_.create_timer([this] { subscribe_stream(); })),
        is_first_(stream.receivers_.empty()) {
    timer_->arm_at(host_.now() + delay);
  }

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] std::uint64_t get_next_sequence() const { return checker_.get_next_sequence(); }

 private:
  void subscribe_stream() {
    if (!is_first_ && !stream_.is_live() && !has_subscribed_) {
      is_finished_ = true;
      return;
    }
    has_subscribed_ = true;
    const wire::Placement& placement =
        stream_.publisher_ ? stream_.publisher_->get_placement() : stream_.placement_;
    subscription_ = subscriber_.subscribe({.creator = stream_.environment_.creator,
                                           .first_sequence = SequenceNumber{checker_.get_next_sequence()},
                                           .placement = placement},
                                          *this);
  }

  void on_frame(const OutputFrame& frame) override {
    const bool has_advanced = checker_.check_frame(bench::observe_frame(frame));
    report_violations(fmt::format("frame {}", to_integer(frame.sequence)));
    const CreatorEnvironment& environment = stream_.environment_;
    if (has_advanced && !frame.black_reason && environment.forced_time &&
        stream_.publish_times_.at(to_integer(frame.sequence)) > *environment.forced_time) {
      stream_.record_violation(Property::kOverride,
                               fmt::format("frame {} is visible", to_integer(frame.sequence)));
    }
    if (has_advanced && is_first_) {
      ClientContext& context = stream_.context_;
      const Duration delay = context.network.now() - stream_.publish_times_.at(to_integer(frame.sequence));
      const bool is_forced = environment.may_be_forced && frame.black_reason == BlackReason::kForced;
      const bool is_blank = !is_forced && (frame.black_reason || delay > bench::kMaxFrameDelay);
      context.frame_counts.blank += is_blank ? 1 : 0;
      context.frame_counts.verified += is_blank || is_forced ? 0 : 1;
      stream_.last_activity_time_ = context.network.now();
      if (is_blank) {
        stream_.last_blank_time_ = context.network.now();
        stream_.last_blank_reason_ = frame.black_reason ? get_name(*frame.black_reason) : "late";
        spdlog::trace("stream {:x} frame {} is {}", to_integer(frame.stream), to_integer(frame.sequence),
                      stream_.last_blank_reason_);
      }
    }
  }

  void on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) override {
    stream_.record_violation(Property::kOrder, fmt::format("a relay sent frame {} instead of frame {}",
                                                           to_integer(frame.sequence), to_integer(expected)));
  }

  void on_finished(const std::optional<wire::Error>& error) override {
    spdlog::debug("stream {:x}: a subscriber finished with {}", stream_.placement_.stream_id(),
                  format_error(error));
    subscription_.reset();
    if (error && stream_.is_complete_output_required_ &&
        (stream_.publisher_ || error->code() == wire::SLOW_SUBSCRIBER)) {
      timer_->arm_at(host_.now() + kResubscribeDelay);
      return;
    }
    is_finished_ = true;
    if (stream_.is_complete_output_required_) {
      const std::string context = fmt::format("the end at frame {} with {}; {}", checker_.get_next_sequence(),
                                              format_error(error), stream_.format_state());
      checker_.check_completeness();
      report_violations(context);
      if (!stream_.is_finish_requested_) {
        stream_.record_violation(Property::kOrder, "the stream is still published at " + context);
      }
    }
  }

  void report_violations(const std::string& context) {
    if (violations_.wrong_frames > 0) {
      stream_.record_violation(Property::kNoLeak, "wrong output at " + context);
    }
    if (violations_.stale_reference_frames > 0) {
      stream_.record_violation(Property::kRegistration, "stale reference face at " + context);
    }
    if (violations_.duplicate_frames + violations_.reordered_frames + violations_.missing_frames > 0) {
      stream_.record_violation(Property::kOrder, "duplicate, reordered or missing output at " + context);
    }
  }

  CheckedStream& stream_;
  SimulatedRuntime& host_;
  bench::Violations violations_;
  bench::OutputChecker checker_;
  ControllerSession controllers_;
  Subscriber subscriber_;
  std::unique_ptr<Subscription> subscription_;
  std::unique_ptr<Timer> timer_;
  bool is_first_;
  bool has_subscribed_ = false;
  bool is_finished_ = false;
};

CheckedStream::CheckedStream(ClientContext& context, CreatorEnvironment& environment)
    : context_(context),
      environment_(environment),
      planted_stream_({environment.group, context.random.generate_word(), environment.creator,
                       context.cluster.get_known_transform()},
                      environment.history),
      request_time_(context.network.now()),
      controllers_(environment.publisher_host, context.cluster.get_config().get_controller_addresses()),
      frame_timer_(environment.publisher_host.create_timer([this] { publish_due_frames(); })) {
  // The leader may have missed the end of the previous stream.
  environment.may_hold_reservation =
      environment.may_hold_reservation || context.cluster.has_reservation(environment.creator);
  const PublisherOptions options{
      .creator = environment.creator,
      .frames_per_second = environment.group.frames_per_second,
      .bytes_per_second = environment.group.get_bytes_per_second(),
      .get_token = get_token,
      // A quarter of the creators have a client of an earlier release.
      .is_hedging = to_integer(environment.creator) % 4 != 0,
      .shared_connections = to_integer(environment.creator) % 4 == 1 ? &shared_connections_ : nullptr};
  publisher_ = std::make_unique<Publisher>(environment.publisher_host, controllers_, options,
                                           static_cast<PublisherHandler&>(*this));
}

CheckedStream::~CheckedStream() = default;

void CheckedStream::finish_stream() {
  if (publisher_ && !std::exchange(is_finish_requested_, true)) {
    spdlog::debug("{}: finishing", format_state());
    frame_timer_->cancel();
    publisher_->finish();
  }
}

void CheckedStream::abandon_stream() {
  spdlog::debug("{}: abandoned", format_state());
  is_abandoned_ = true;
  is_complete_output_required_ = false;
  frame_timer_->cancel();
  publisher_.reset();
}

bool CheckedStream::is_admitted() const {
  return publisher_ && !receivers_.empty() && !is_finish_requested_ && is_complete_output_required_;
}

bool CheckedStream::is_live() const {
  return is_admitted() && context_.network.now() < last_activity_time_ + kMaxLiveOutputAge;
}

bool CheckedStream::is_finished() const {
  return !publisher_ && std::ranges::all_of(receivers_, &Receiver::is_finished);
}

std::string CheckedStream::format_state() const {
  std::string text = fmt::format("stream {:x} of creator {}: {} frames published, publisher {}",
                                 placement_.stream_id(), to_integer(environment_.creator),
                                 planted_stream_.get_frame_count(), publisher_ ? "running" : "finished");
  for (const Receiver& receiver : receivers_) {
    text += fmt::format(", subscriber {} at {}", receiver.is_finished() ? "finished" : "running",
                        receiver.get_next_sequence());
  }
  if (!last_blank_reason_.empty()) {
    text += fmt::format(", last blank frame ({}) {:.2f} s ago", last_blank_reason_,
                        to_seconds(context_.network.now() - last_blank_time_));
  }
  return text;
}

void CheckedStream::on_admitted(const wire::Placement& placement) {
  placement_ = placement;
  last_activity_time_ = context_.network.now();
  spdlog::debug("{}: admitted on {} and {}", format_state(), placement.primary().node_name(),
                placement.standby().node_name());
  receivers_.emplace_back(*this, Duration::zero());
  if (context_.random.generate_below(3) == 0) {
    receivers_.emplace_back(*this, draw_log_uniform(context_.random, 10ms, 10s));
  }
  if (!std::exchange(environment_.may_hold_reservation, true)) {
    context_.on_admitted(request_time_);
  }
}

void CheckedStream::on_readmitted(const wire::Placement& placement) {
  receivers_.clear();  // No relay has accepted the expired grant, so it had no frames.
  on_admitted(placement);
}

void CheckedStream::on_opened() {
  next_capture_time_ = environment_.publisher_host.now();
  if (!is_finish_requested_) {
    frame_timer_->arm_at(next_capture_time_);
  }
}

void CheckedStream::on_moved(const wire::RelayEndpoint& relay, Epoch epoch) {
  spdlog::debug("{}: moved to {} with epoch {}", format_state(), relay.node_name(), to_integer(epoch));
}

void CheckedStream::on_finished(const std::optional<wire::Error>& error) {
  spdlog::debug("{}: the publisher finished with {}", format_state(), format_error(error));
  if (error && error->code() == wire::UNAVAILABLE && context_.is_join_blocked) {
    is_complete_output_required_ = false;
  }
  if (error && is_complete_output_required_ && !is_finish_requested_ && !publish_times_.empty()) {
    record_violation(Property::kOrder, "the cluster dropped the stream with " + format_error(error));
  }
  if (!error && is_complete_output_required_) {
    environment_.may_hold_reservation = false;
  }
  placement_ = publisher_->get_placement();
  frame_timer_->cancel();
  publisher_.reset();
  if (publish_times_.empty()) {
    is_complete_output_required_ = false;
  }
}

void CheckedStream::publish_due_frames() {
  const double frames_per_second = environment_.group.frames_per_second;
  const TimePoint now = environment_.publisher_host.now();
  for (; next_capture_time_ <= now; next_capture_time_ += from_seconds(1 / frames_per_second)) {
    publish_times_.push_back(context_.network.now());
    publisher_->publish_frame(planted_stream_.create_next_frame());
  }
  const bool is_stalling = !context_.is_steady && context_.random.generate_fraction() <
                                                      1 / (kMeanStallIntervalSeconds * frames_per_second);
  frame_timer_->arm_at(next_capture_time_ +
                       (is_stalling ? draw_log_uniform(context_.random, 100ms, 3s) : 0s));
}

void CheckedStream::record_violation(Property property, const std::string& description) {
  context_.violations.record_violation(property,
                                       fmt::format("stream {:x} of creator {}: {}", placement_.stream_id(),
                                                   to_integer(environment_.creator), description));
}

}  // namespace privacy_relay::simulation
