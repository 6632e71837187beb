#include "client/stream/relay_sources.h"

#include <algorithm>
#include <utility>

#include "client/stream/placement.h"

namespace privacy_relay {
namespace {

constexpr Duration kResubscribeDelay = 200ms;
constexpr Duration kFormerRelayWatchDuration = 1s;
// Replaces kHandoverTimeout if the new epoch has no frame, so that an early switch gains nothing.
constexpr Duration kFinalHandoverTimeout = 1s;

}  // namespace

// The subscription on one relay, and what that relay last said about the stream.
class RelaySources::Source : public LinkObserver {
 public:
  enum class State : std::uint8_t { kFirstAttempt, kAccepted, kFailed };

  Source(RelaySources& owner, std::shared_ptr<RelayLink> relay_link)
      : link(std::move(relay_link)), owner_(owner) {}
  Source(const Source&) = delete;
  Source& operator=(const Source&) = delete;
  ~Source() override { unsubscribe(); }

  void unsubscribe() { link->unsubscribe(std::exchange(subscription_id, 0)); }
  [[nodiscard]] bool is_usable() const { return state == State::kAccepted && link->is_responsive(); }

  std::shared_ptr<RelayLink> link;
  std::uint32_t subscription_id = 0;  // 0 while there is no subscription.
  State state = State::kFirstAttempt;
  TimePoint retry_time;
  wire::SubscriptionUpdate status;
  TimePoint epoch_time;                   // When status.epoch() last changed.
  std::optional<TimePoint> removal_time;  // Of its watch, once the relay has left the placement.

 private:
  [[nodiscard]] bool is_current() const { return this == owner_.current_; }

  void on_update(const wire::SubscriptionUpdate& update) override {
    if (update.has_error()) {
      record_failure(update.error());
      return;
    }
    owner_.delegate_.on_source_change();
    if (update.epoch() != status.epoch()) {
      epoch_time = owner_.runtime_.now();
    }
    state = State::kAccepted;
    status = update;
    owner_.delegate_.on_update(update, is_current());
  }

  void on_output(const OutputFrameHeader& header, const Message& message) override {
    if (!owner_.delegate_.on_output(header, message, is_current())) {
      record_failure(std::nullopt);
    }
  }

  void on_link_lost(const std::optional<wire::Error>& error) override {
    record_failure(error);
    retry_time = link->get_reconnect_time();
  }

  void on_link_silent() override { owner_.delegate_.on_source_change(); }

  void record_failure(const std::optional<wire::Error>& error) {
    unsubscribe();
    state = State::kFailed;
    retry_time = owner_.runtime_.now() + kResubscribeDelay;
    owner_.delegate_.on_source_change();
    if (is_current() && error) {
      owner_.delegate_.on_refusal(*error);
    }
  }

  RelaySources& owner_;
};

RelaySources::RelaySources(Runtime& runtime, RelayPool& relays, Delegate& delegate)
    : runtime_(runtime), relays_(relays), delegate_(delegate) {}

RelaySources::~RelaySources() = default;

TimePoint RelaySources::update_placement(const wire::Placement& placement, TimePoint now) {
  std::map<std::string, std::unique_ptr<Source>> previous = std::exchange(sources_, {});
  for (const wire::RelayEndpoint& relay : get_placement_relays(placement)) {
    if (auto entry = previous.extract(relay.address())) {
      entry.mapped()->removal_time.reset();
      sources_.insert(std::move(entry));
    } else {
      sources_.try_emplace(relay.address(),
                           std::make_unique<Source>(*this, relays_.acquire_link(relay.address())));
    }
    if (current_ == nullptr) {
      current_ = sources_[relay.address()].get();
      progress_time_ = now;
    }
  }
  // A relay that has left the placement may still have frames, or have got the publisher in the same moment.
  for (auto& [address, source] : previous) {
    source->removal_time = source->removal_time.value_or(now + kFormerRelayWatchDuration);
    const bool is_watching = current_ != nullptr && source->subscription_id != 0;
    if (source.get() == current_ ||
        (is_watching && (now < source->removal_time || source->status.epoch() > current_->status.epoch()))) {
      sources_[address] = std::move(source);
    }
  }
  TimePoint retry_time = TimePoint::max();
  for (const auto& [address, source] : sources_) {
    if (source->subscription_id == 0 && now >= source->retry_time) {
      subscribe_source(*source);
    } else if (source->subscription_id == 0) {
      retry_time = std::min(retry_time, source->retry_time);
    }
  }
  return retry_time;
}

void RelaySources::subscribe_source(Source& source) {
  wire::Subscribe request = delegate_.create_subscribe_request(&source != current_);
  source.unsubscribe();
  source.subscription_id = source.link->subscribe(std::move(request), source);
}

RelaySources::Source* RelaySources::select_next_source(std::optional<SequenceNumber> cursor) const {
  // After two quick moves, the relay in between has frames that the last one would send as black.
  const auto should_skip_to = [cursor](const Source& later, const Source& earlier) {
    return !cursor || later.status.epoch_first_sequence() <=
                          std::max(to_integer(*cursor), earlier.status.epoch_first_sequence());
  };
  Source* next = current_;
  for (const auto& [address, source] : sources_) {
    if (source->is_usable() && source->status.epoch() > current_->status.epoch() &&
        (next == current_ ||
         (source->status.epoch() > next->status.epoch() ? should_skip_to(*source, *next)
                                                        : !should_skip_to(*next, *source)))) {
      next = source.get();
    }
  }
  return next;
}

TimePoint RelaySources::follow_highest_epoch(std::optional<SequenceNumber> cursor,
                                             std::optional<SequenceNumber> end_sequence, TimePoint now) {
  Source* next = select_next_source(cursor);
  awaits_handover_ = false;
  if (next == current_) {
    return TimePoint::max();
  }
  // The current relay has the frames below the new epoch's first; the new relay would send them as black.
  const SequenceNumber first_sequence{next->status.epoch_first_sequence()};
  const bool has_undelivered_frames = current_->is_usable() && cursor && *cursor < first_sequence;
  if (has_undelivered_frames || current_->state == Source::State::kFirstAttempt) {
    const TimePoint deadline = std::max({progress_time_, next->epoch_time, relays_.get_last_pause_time()}) +
                               (first_sequence == end_sequence ? kFinalHandoverTimeout : kHandoverTimeout);
    if (now < deadline) {
      awaits_handover_ = true;
      return deadline;
    }
  }
  Source& previous = *std::exchange(current_, next);
  last_read_epoch_ = std::max(last_read_epoch_, previous.status.epoch());
  progress_time_ = now;
  subscribe_source(*current_);
  // The next update_placement() watches the previous relay, if it is still in the placement.
  previous.unsubscribe();
  return now;
}

bool RelaySources::switch_to_skipped_epoch(SequenceNumber cursor) {
  const wire::SubscriptionUpdate& status = current_->status;
  for (const auto& [address, source] : sources_) {
    const std::uint32_t epoch = source->status.epoch();
    if (source->is_usable() && epoch > last_read_epoch_ && epoch + 1 == status.epoch() &&
        source->status.epoch_first_sequence() <= to_integer(cursor) &&
        to_integer(cursor) < status.epoch_first_sequence()) {
      last_read_epoch_ = epoch;
      // The next update_placement() subscribes to both again, in their new roles.
      std::exchange(current_, source.get())->unsubscribe();
      current_->unsubscribe();
      delegate_.on_source_change();
      return true;
    }
  }
  return false;
}

void RelaySources::cancel_retry_delays() {
  for (const auto& [address, source] : sources_) {
    source->retry_time = {};
  }
}

void RelaySources::check_liveness_early() {
  for (const auto& [address, source] : sources_) {
    source->link->check_liveness_early();
  }
}

void RelaySources::clear() {
  current_ = nullptr;
  sources_.clear();
}

bool RelaySources::has_usable_watch() const {
  return std::any_of(sources_.begin(), sources_.end(), [this](const auto& entry) {
    return entry.second.get() != current_ && entry.second->is_usable();
  });
}

bool RelaySources::is_stalled() const {
  return !current_->is_usable() || (current_->status.is_superseded() && !awaits_handover_);
}

bool RelaySources::have_all_failed() const {
  return std::all_of(sources_.begin(), sources_.end(), [this](const auto& entry) {
    return entry.second->state == Source::State::kFailed ||
           (entry.second->removal_time && entry.second.get() != current_);
  });
}

const wire::SubscriptionUpdate& RelaySources::get_current_status() const {
  return current_->status;
}

std::string RelaySources::describe_stall() const {
  return current_->status.is_superseded() ? "its publisher is offline" : current_->link->describe_failure();
}

}  // namespace privacy_relay
