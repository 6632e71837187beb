#include <fmt/ranges.h>

#include <map>

#include "app/cli/command.h"
#include "app/cli/progress.h"
#include "app/cli/stream_client.h"
#include "app/cli/termination_deadline.h"
#include "foundation/base/environment_reference.h"
#include "media/video/frame_sink.h"
#include "protocol/codec.h"

namespace privacy_relay {
namespace {

// A controller answers a watch as soon as the next stream starts. One that hangs is left after this time.
constexpr Duration kWatchDuration = 1s;
// The least time between two subscriptions. It is well below the relay's retention, so that the first frames
// of an awaited stream are still available.
constexpr Duration kWaitPollPeriod = 100ms;
// A shorter stall of the publisher only freezes the picture. A media server drops a source after 10 s of
// silence.
constexpr Duration kMaxStall = 5s;
// At the end of --grace, an answer that the creator has no later stream may be this old.
constexpr Duration kMaxAnswerAge = 5s;
// How long the command then waits for a newer one. It outlasts an election, and the 5 s for which the new
// leader denies no stream.
constexpr Duration kAnswerTimeout = 10s;
constexpr Duration kSignalPollPeriod = 50ms;
// Longer than the encoder may take to complete its output.
constexpr auto kFinishTimeout = 20s;

struct SubscribeFlags {
  StreamClientFlags client;
  FrameSinkOptions sink;
  std::optional<std::uint64_t> first_sequence;
  std::uint64_t max_frame_count = UINT64_MAX;
  std::uint32_t wait_seconds = 10;
  std::uint32_t grace_seconds = 0;
};

class SubscribeJob : private SubscriptionHandler {
 public:
  explicit SubscribeJob(const SubscribeFlags& flags)
      : flags_(flags),
        client_(flags.client, Action::kSubscribe),
        sink_(flags.sink),
        subscriber_(client_.loop, client_.controllers, client_.get_token),
        timer_(client_.loop.create_timer([this] { start_subscription(); })),
        grace_timer_(client_.loop.create_timer([this] { fill_output(); })),
        wait_deadline_(client_.loop.now() + std::chrono::seconds(flags.wait_seconds)) {
    options_.creator = client_.creator;
    options_.wait_start_time = client_.loop.now();
    if (flags.first_sequence) {
      options_.first_sequence = SequenceNumber{*flags.first_sequence};
    }
  }

  void run() {
    TerminationDeadline::install_handlers();
    const PeriodicTimer signal_timer(client_.loop, kSignalPollPeriod, [this] {
      if (TerminationDeadline::is_requested()) {
        client_.loop.stop();
      }
    });
    timer_->arm_at(client_.loop.now());
    client_.loop.run();
    TerminationDeadline::set_timeout(kFinishTimeout);
    if (is_subscribed_) {
      sink_.finish();
      print_progress("received {} frames, {} black{}\n", frame_count_, black_count_,
                     black_counts_.empty() ? "" : fmt::format(" {}", black_counts_));
    }
    if (!failure_.empty() || !loss_.empty()) {
      throw std::runtime_error(failure_.empty() ? loss_ : failure_);
    }
    if (skipped_stream_ != StreamId{}) {
      throw std::runtime_error(
          fmt::format("the output lacks stream {}, which was replaced, lost its publisher or was lost in a "
                      "restore before "
                      "it was located",
                      to_integer(skipped_stream_)));
    }
  }

 private:
  void start_subscription() {
    if (is_subscribed_) {
      // If it had no frame, it is not previous_stream, and the leader would name it instead of a skipped one.
      options_.wait_start_stream = newest_stream_;
    } else if (subscription_) {
      options_.wait_start_stream = subscription_->get_wait_start_stream();
    }
    // The first request is answered at once, so that the later ones have a wait_start_stream.
    const TimePoint deadline = is_subscribed_ && flags_.grace_seconds > 0 ? grace_deadline_ : wait_deadline_;
    options_.watch_duration =
        subscription_
            ? std::clamp<Duration>(deadline - client_.loop.now() - kWaitPollPeriod, {}, kWatchDuration)
            : Duration{};
    subscription_time_ = client_.loop.now();
    subscription_ = subscriber_.subscribe(options_, *this);
  }

  void on_locate_retry(const wire::Error& cause) override {
    print_progress("retrying after {}\n", format_error(cause));
  }

  void on_stream_skipped(StreamId stream) override {
    // A stream that was replaced before its first frame does not become previous_stream.
    if (stream > newest_stream_ && flags_.grace_seconds > 0 && skipped_stream_ == StreamId{}) {
      skipped_stream_ = stream;
    }
  }

  // The file is opened only now, so that a refused subscription does not truncate an earlier recording.
  void on_subscribed(StreamId stream, SequenceNumber first_sequence) override {
    if (!is_subscribed_) {
      sink_.open_output();
      is_subscribed_ = true;
      restart_grace_period();
    }
    next_sequence_ = first_sequence;
    newest_stream_ = stream;
    skipped_stream_ = stream == skipped_stream_ ? StreamId{} : skipped_stream_;  // It has resumed.
    is_resuming_ = false;
    print_progress("receiving stream {} from frame {}\n", to_integer(stream), to_integer(first_sequence));
  }

  void on_frame(const OutputFrame& frame) override {
    if (frame_count_ == flags_.max_frame_count || !failure_.empty() || TerminationDeadline::is_requested()) {
      return;
    }
    write_frame(frame);
    next_sequence_ = frame.sequence + 1;
    ++frame_count_;
    restart_grace_period();
    if (frame.black_reason) {
      ++black_count_;
      ++black_counts_[get_name(*frame.black_reason)];
    }
    if (frame_count_ == flags_.max_frame_count) {
      client_.loop.stop();
    }
  }

  void write_frame(OutputFrame frame) {
    // The fillers of an outage already stand for the frames that were missed in it.
    const bool is_same_stream = std::exchange(written_stream_, frame.stream) == frame.stream;
    const bool is_missed = frame.black_reason == BlackReason::kNotRetained ||
                           (frame.black_reason == BlackReason::kExpired && is_same_stream);
    if (is_missed && filler_count_ > 0) {
      --filler_count_;
      return;
    }
    // The frames that the outage has interrupted come first, as black for any reason.
    filler_count_ = frame.black_reason && is_same_stream ? filler_count_ : 0;
    if (frame.frames_per_second == 0) {  // The stream ended before a relay described it.
      frame.format = sink_.get_expected_format(get_frame_format(client_.config.verifier));
      frame.frames_per_second = frame.format == FrameFormat::kPicture ? flags_.client.frames_per_second : 0;
    }
    sink_.write_frame(frame);
  }

  void on_protocol_violation(const OutputFrame& frame, SequenceNumber expected) override {
    failure_ = fmt::format("the relay sent frame {} instead of frame {}", to_integer(frame.sequence),
                           to_integer(expected));
    client_.loop.stop();
  }

  void on_finished(const std::optional<wire::Error>& result) override {
    std::optional<wire::Error> error = result;
    const bool is_located_after_end = subscription_->get_placement().has_end_sequence();
    if (!error && (!is_subscribed_ || (is_located_after_end && frame_count_ == 0))) {
      options_.previous_stream = StreamId{subscription_->get_placement().stream_id()};
      error = make_error(wire::UNKNOWN_STREAM, fmt::format("stream {} ended before the first requested frame",
                                                           to_integer(options_.previous_stream)));
    }
    if (error && (error->code() == wire::UNKNOWN_STREAM || error->code() == wire::UNAVAILABLE) &&
        (!is_subscribed_ || (frame_count_ == 0 && flags_.grace_seconds == 0)) &&
        client_.loop.now() < wait_deadline_) {
      if (error->code() == wire::UNKNOWN_STREAM) {
        options_.first_sequence = options_.first_sequence.value_or(SequenceNumber{});
      } else {
        on_locate_retry(*error);
      }
      timer_->arm_at(subscription_time_ + kWaitPollPeriod);
      return;
    }
    if (is_subscribed_ && flags_.grace_seconds > 0) {
      await_next_stream(error);
      return;
    }
    failure_ = error ? format_error(*error) : failure_;
    client_.loop.stop();
  }

  void restart_grace_period() {
    if (flags_.grace_seconds > 0) {
      stream_failure_.reset();
      request_failure_.clear();
      answer_deadline_.reset();
      grace_deadline_ = client_.loop.now() + std::chrono::seconds(flags_.grace_seconds);
      // Before the first frame, the stream may be a grant that no publisher opens.
      grace_deadline_ = frame_count_ == 0 ? std::max(grace_deadline_, wait_deadline_) : grace_deadline_;
      schedule_filler(client_.loop.now() + kMaxStall);
    }
  }

  void await_next_stream(const std::optional<wire::Error>& error) {
    const bool is_stream_over =
        !error || error->code() == wire::UNKNOWN_STREAM || error->code() == wire::STREAM_REPLACED;
    if (is_resuming_ && is_stream_over && error) {
      loss_ = fmt::format("the output lacks the end of stream {}, after {}",
                          subscription_->get_placement().stream_id(), stream_failure_.value_or(""));
    }
    if (!stream_failure_) {
      stream_failure_ = error ? format_error(*error) : "";
      print_progress("{} after {}\n", is_stream_over ? "waiting for the creator's next stream" : "resuming",
                     error ? *stream_failure_ : "the end");
      schedule_filler(client_.loop.now());
    } else if (is_stream_over) {
      request_failure_.clear();
    } else if (std::exchange(request_failure_, format_error(*error)).empty()) {
      on_locate_retry(*error);
    }
    answer_time_ = subscription_time_;
    select_next_subscription(is_stream_over);
    const Duration delay = std::chrono::milliseconds(error ? error->retry_after_ms() : 0);
    timer_->arm_at(std::max(client_.loop.now() + delay, subscription_time_ + kWaitPollPeriod));
  }

  void select_next_subscription(bool is_stream_over) {
    const wire::Placement& placement = subscription_->get_placement();
    if (is_stream_over) {
      // A grant that was never opened does not replace an older stream.
      if (next_sequence_.value_or(SequenceNumber{}) != SequenceNumber{}) {
        options_.previous_stream = std::max(options_.previous_stream, StreamId{placement.stream_id()});
      }
      options_.placement.reset();
      next_sequence_.reset();
    } else if (next_sequence_ && placement.stream_id() != 0) {
      options_.placement = placement;
      options_.stream_token = subscription_->get_stream_token();
    }
    options_.first_sequence = next_sequence_.value_or(SequenceNumber{});
    is_resuming_ = options_.placement.has_value();
  }

  // True if the last stream has ended normally, but no recent answer says that the creator has no later one.
  [[nodiscard]] bool is_answer_missing() const {
    return stream_failure_ == "" && request_failure_.empty() &&
           client_.loop.now() - answer_time_ > kMaxAnswerAge;
  }

  // Empty if the last stream has ended normally, and the creator has no later one.
  [[nodiscard]] std::string describe_grace_failure() const {
    if (!stream_failure_) {
      return fmt::format("the stream had no frame for --grace {} s", flags_.grace_seconds);
    }
    if (!request_failure_.empty()) {
      return request_failure_;
    }
    // While a grant waits for its publisher, there is no answer either.
    if (is_answer_missing() && !next_sequence_) {
      return "UNAVAILABLE: the cluster did not answer whether the creator has started another stream";
    }
    return *stream_failure_;
  }

  void schedule_filler(TimePoint time) {
    filler_time_ = std::min(time, grace_deadline_);
    grace_timer_->arm_at(filler_time_);
  }

  void fill_output() {
    if (filler_time_ == grace_deadline_) {
      const TimePoint now = client_.loop.now();
      if (!answer_deadline_) {
        answer_deadline_ = next_sequence_ ? now : now + kAnswerTimeout;
      }
      if (is_answer_missing() && now < *answer_deadline_) {
        grace_timer_->arm_at(now + kWaitPollPeriod);
        return;
      }
      failure_ = describe_grace_failure();
      client_.loop.stop();
      return;
    }
    const std::optional<Duration> duration = sink_.write_filler();
    filler_count_ += duration ? 1 : 0;
    schedule_filler(duration ? filler_time_ + *duration : grace_deadline_);
  }

  const SubscribeFlags& flags_;
  StreamClient client_;
  FrameSink sink_;
  Subscriber subscriber_;
  SubscriptionOptions options_;
  std::unique_ptr<Subscription> subscription_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<Timer> grace_timer_;
  TimePoint wait_deadline_;
  TimePoint grace_deadline_;
  std::optional<TimePoint> answer_deadline_;  // Set at grace_deadline_.
  TimePoint filler_time_;
  TimePoint subscription_time_;  // When subscription_ started.
  // Set from the end of a stream to the next frame. It is empty after a normal end.
  std::optional<std::string> stream_failure_;
  std::string request_failure_;  // Of the last attempt since then, unless the creator had no stream.
  TimePoint answer_time_;        // When that attempt started. Its answer may have waited in the socket.
  std::optional<SequenceNumber> next_sequence_;  // Of the stream that is being received.
  StreamId newest_stream_{};                     // The last one that a relay has accepted a subscription to.
  StreamId skipped_stream_{};                    // The oldest one that the output lacks.
  bool is_resuming_ = false;        // Until a relay accepts the subscription to that stream again.
  std::string loss_;                // Fails the command even if later streams are complete.
  std::uint64_t filler_count_ = 0;  // Since the last frame.
  StreamId written_stream_{};       // Of the last frame.
  bool is_subscribed_ = false;
  std::uint64_t frame_count_ = 0;
  std::uint64_t black_count_ = 0;
  std::map<std::string_view, std::uint64_t> black_counts_;
  std::string failure_;
};

void add_subscribe_command(CLI::App& app) {
  const auto flags = std::make_shared<SubscribeFlags>();
  CLI::App& command = *app.add_subcommand("subscribe", "Receive a creator's processed stream");
  add_stream_client_flags(command, flags->client);
  command.get_option("--fps")
      ->description("Frame rate in the Y4M header. Default: the stream's declared rate")
      ->default_str("");
  command
      .add_option("--output", flags->sink.location,
                  "'-' is standard output. env:NAME reads the value from the environment")
      ->transform(resolve_environment_reference)
      ->type_name("FILE|URL")
      ->capture_default_str();
  command
      .add_option(
          "--format", flags->sink.format_name,
          "Concatenated frames, Y4M of synthetic frames, H.264 of pictures, or JSON lines without pixels. "
          "Default: h264 for a URL or a .mp4, .mkv, .mov, .ts or .flv file, otherwise frames")
      ->check(CLI::IsMember({"frames", "y4m", "h264", "json"}));
  command.add_flag("--no-audio", flags->sink.is_audio_omitted,
                   "Omit the silent audio track of an RTMP output");
  command.add_option("--from", flags->first_sequence, "First sequence number. Default: the next frame")
      ->check(CLI::Range(std::int64_t{0}, INT64_MAX).description(""));
  command.add_option("--frames", flags->max_frame_count, "Stop after this many frames")
      ->check(CLI::Range(std::int64_t{1}, INT64_MAX).description(""));
  command.add_option("--wait", flags->wait_seconds, "Seconds to wait for the creator to go live")
      ->capture_default_str();
  command
      .add_option("--grace", flags->grace_seconds,
                  "Keep the output open, with black pictures, for this many seconds after the last frame, "
                  "and continue with the creator's next stream. 0 ends it with the stream")
      ->capture_default_str();
  command.callback([flags, &command] {
    if (command.count("--fps") > 0) {
      flags->sink.frames_per_second = flags->client.frames_per_second;
    }
    flags->sink.ca_path = flags->client.ca_path;
    SubscribeJob(*flags).run();
  });
}

const CommandRegistration kRegistration("subscribe", add_subscribe_command);

}  // namespace
}  // namespace privacy_relay
