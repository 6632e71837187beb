#include "controller/election.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace privacy_relay::controller {
namespace {

constexpr const char* kLeaderKey = "controller/leader";
constexpr Duration kRenewalPeriod = 250ms;
constexpr Duration kPollPeriod = 150ms;
constexpr Duration kTakeoverTimeout = 1400ms;
// A renewal takes several iterations of the leader's event loop, and waits behind its other store requests. A
// leader that still answers is more likely busy than cut off from the store, and an election would add load.
constexpr Duration kResponsiveTakeoverTimeout = 4s;
// A longer gap between two reads means that the store or this process was stalled. The leader may have
// been unable to renew for the same reason, so the gap does not count toward the takeover timeout.
constexpr Duration kMaxReadGap = 750ms;

}  // namespace

Election::Election(Runtime& runtime, store::Store& store, std::size_t controller_index,
                   std::size_t controller_count, Callbacks callbacks)
    : runtime_(runtime),
      store_(store),
      controller_index_(static_cast<std::uint32_t>(controller_index)),
      controller_count_(controller_count),
      incarnation_(runtime.generate_random()),
      callbacks_(std::move(callbacks)),
      round_timer_(runtime.create_timer([this] { run_round(); })) {
  round_timer_->arm_at(runtime_.now());
}

void Election::observe_term(std::uint64_t term) {
  highest_term_ = std::max(highest_term_, term);
  if (highest_term_ > last_own_term_) {
    step_down();
  }
}

void Election::observe_earlier_term(std::uint64_t term) {
  if (term >= last_own_term_) {
    step_down();
    last_own_term_ = term;
    highest_term_ = std::max(highest_term_, term);
  }
}

bool Election::may_be_replaced() const {
  return is_leader_ && controller_count_ > 1 && confirmation_time_ < runtime_.now() - kTakeoverTimeout;
}

bool Election::is_sole_leader() const {
  return is_leader_ && (controller_count_ == 1 || renewal_time_ >= runtime_.now() - kTakeoverTimeout);
}

void Election::resign(std::function<void()> on_done) {
  has_resigned_ = true;
  if (!is_leader_) {
    on_done();
    return;
  }
  store::StoreTransaction transaction = create_swap(last_own_term_);
  step_down();
  store_.execute(std::move(transaction),
                 [on_done = std::move(on_done)](const store::StoreResult&) { on_done(); });
}

void Election::run_round() {
  if (has_resigned_) {
    return;
  }
  store::StoreTransaction transaction{.reads = {{.begin_key = kLeaderKey}}};
  if (callbacks_.can_lead() && (is_leader_ || should_take_over())) {
    // A follower that reads this record may have missed the previous renewal.
    renewal_time_ = callbacks_.has_relay() ? renewal_time_ : TimePoint::min();
    transaction = create_swap(is_leader_ ? last_own_term_ : highest_term_ + 1);
  }
  const bool is_write = !transaction.puts.empty();
  store_.execute(std::move(transaction), [this, is_write,
                                          request_time = runtime_.now()](const store::StoreResult& result) {
    if (has_resigned_) {
      return;
    }
    handle_result(result, is_write, request_time);
    const bool is_urgent = !is_write && !is_leader_ && should_take_over() && callbacks_.can_lead();
    round_timer_->arm_at(runtime_.now() + (is_urgent ? 0ms : is_leader_ ? kRenewalPeriod : kPollPeriod));
  });
}

bool Election::should_take_over() const {
  // A record with this controller's index was written by an earlier process, or in a term that it has lost.
  // One with an outdated term is from a rollback of the store, and its leader could reuse stream IDs.
  return last_read_at_ &&
         (record_revision_ == 0 || record_.has_resigned() || record_.term() < highest_term_ ||
          record_.controller_index() == controller_index_ ||
          unchanged_duration_ >=
              (callbacks_.is_leader_responsive() ? kResponsiveTakeoverTimeout : kTakeoverTimeout));
}

store::StoreTransaction Election::create_swap(std::uint64_t term) const {
  wire::LeaderRecord record;
  record.set_term(term);
  record.set_controller_index(controller_index_);
  record.set_incarnation(incarnation_);
  record.set_has_resigned(has_resigned_);
  record.set_has_no_relay(!callbacks_.has_relay());
  record.set_has_stream_records(is_leader_ ? callbacks_.has_stream_records() : record_.has_stream_records());
  record.set_settled_revision(is_leader_ ? callbacks_.get_settled_revision() : record_.settled_revision());
  record.set_admitted_frames_per_second(is_leader_ ? callbacks_.get_admitted_frames_per_second()
                                                   : record_.admitted_frames_per_second());
  return {.conditions = {{kLeaderKey, record_revision_}},
          .puts = {{kLeaderKey, record.SerializeAsString()}},
          .reads = {{.begin_key = kLeaderKey}},
          .is_urgent = true};
}

void Election::handle_result(const store::StoreResult& result, bool is_write, TimePoint request_time) {
  store_error_ = result.error;
  if (!result.error.empty()) {
    last_read_at_.reset();
    return;
  }
  const std::vector<store::StoreEntry>& range = result.ranges.at(0);
  const std::int64_t revision = range.empty() ? 0 : range.front().modification_revision;
  const TimePoint now = runtime_.now();
  // A stale read is only a hint. At worst it causes a swap, whose result is authoritative.
  const bool is_news = revision > record_revision_ || (is_write && revision != record_revision_);
  const Duration gap = now - std::exchange(last_read_at_, now).value_or(now);
  unchanged_duration_ += gap <= kMaxReadGap ? gap : 0ms;
  if (!is_news) {
    return;
  }
  confirmation_time_ = now;
  record_revision_ = revision;
  const std::uint64_t previous_term = record_.term();
  if (range.empty() || !record_.ParseFromString(range.front().value)) {
    record_.Clear();
  }
  if (!record_.has_no_relay() || record_.term() != previous_term || !callbacks_.has_relay()) {
    unchanged_duration_ = {};
  }
  if (is_write && result.conditions_held && !record_.has_no_relay()) {
    renewal_time_ = request_time;
  }
  observe_term(record_.term());
  // The swap may have committed although its result was lost, so the record decides, not conditions_held.
  if (record_.incarnation() != incarnation_) {
    step_down();
  } else if (record_.term() == highest_term_ && record_.term() > last_own_term_) {
    is_leader_ = true;
    last_own_term_ = record_.term();
    spdlog::info("elected leader in term {}", last_own_term_);
    callbacks_.on_elected({last_own_term_, record_.admitted_frames_per_second(), record_.has_stream_records(),
                           record_.settled_revision()});
  }
}

void Election::step_down() {
  if (std::exchange(is_leader_, false)) {
    spdlog::info("no longer the leader of term {}", last_own_term_);
    callbacks_.on_deposed();
  }
}

}  // namespace privacy_relay::controller
