#include "controller/admission/admission_queue.h"

#include <fmt/format.h>

namespace privacy_relay::controller {
namespace {

constexpr std::size_t kResumeQueue = 0;
constexpr std::size_t kLookupQueue = 1;
constexpr std::size_t kAdmissionQueue = 2;

// From each queue in one iteration of the event loop, which is how long a lease request can wait.
constexpr std::size_t kMaxBatchSize = 128;
// As many requests run as have started in kMaxPipelineLatency, within these bounds. With fewer, the round
// trips to the store and the relays limit the rate; with more, the loads from a slow store time out.
constexpr Duration kMaxPipelineLatency = 400ms;
constexpr std::size_t kMinRunningLimit = 512;
constexpr std::size_t kMaxRunningLimit = 2000;  // Two of the registry's batches.
// A request that takes longer waits for a relay or a lease, and no longer counts as running.
constexpr Duration kMaxRunningTime = 500ms;
constexpr std::size_t kMaxEntryCount = 100'000;
constexpr Duration kMaxRetryDelay = 3s;
constexpr Duration kFirstNoticeDelay = 250ms;
constexpr Duration kNoticePeriod = 600ms;
constexpr Duration kPollPeriod = 10ms;
// After a NOT_LEADER from the controller that the store names as the leader.
constexpr Duration kForwardPause = 50ms;
// A leader that renews its term for this long without answering is cut off from this controller.
constexpr Duration kUnreachableLeaderDuration = 700ms;

std::size_t get_queue_index(const ClientRequest& request) {
  return request.get_type() == MessageType::kResumeRequest   ? kResumeQueue
         : request.get_type() == MessageType::kLocateRequest ? kLookupQueue
                                                             : kAdmissionQueue;
}

bool has_expired(const ClientRequest& request, TimePoint now) {
  return now - request.arrival_time > (request.accepts_pending() ? kMaxPendingWait : kMaxForwardedAge);
}

// The report of an end is of use without its client.
bool is_abandoned(const ClientRequest& request) {
  const auto* resume = std::get_if<wire::ResumeRequest>(&request.message);
  return request.client && request.client->is_closed && (resume == nullptr || !resume->has_end_sequence());
}

}  // namespace

AdmissionQueue::AdmissionQueue(const Context& context, const Metrics& metrics)
    : context_(context),
      length_gauge_(
          metrics.add_gauge("queued_placement_requests",
                            "Admit, resume and locate requests that wait for their turn or a leader.")),
      step_timer_(context.runtime.create_timer([this] { run_step(); })) {}

void AdmissionQueue::add_request(ClientRequest request) {
  const auto entry = std::make_shared<Entry>(Entry{std::move(request), ++last_serial_});
  if (entry->request.client && entry->request.accepts_pending()) {
    notice_times_[{entry->request.arrival_time + kFirstNoticeDelay, entry->serial}] = entry;
  }
  // Such a request must not wait behind those that wait for a leader.
  const bool is_refused_at_once = get_queue_index(entry->request) != kLookupQueue &&
                                  !entry->request.accepts_pending() &&
                                  get_leader_state() != LeaderState::kReady;
  if (!is_refused_at_once && count_entries() < kMaxEntryCount) {
    enqueue_entry(entry);
    schedule_step(context_.runtime.now());
    return;
  }
  if (entry->request.client) {
    --entry->request.client->queued_count;
  }
  if (is_refused_at_once) {
    start_request(entry);
  } else {
    refuse_request(entry);
  }
}

void AdmissionQueue::enqueue_entry(const EntryPointer& entry) {
  queues_.at(get_queue_index(entry->request))[{entry->request.arrival_time, entry->serial}] = entry;
}

void AdmissionQueue::schedule_step(TimePoint time) {
  if (time < step_time_) {
    step_time_ = time;
    step_timer_->arm_at(time);
  }
}

void AdmissionQueue::run_step() {
  step_time_ = TimePoint::max();
  const TimePoint now = context_.runtime.now();
  for (; !recent_starts_.empty() && now - recent_starts_.front().first > kMaxRunningTime;
       recent_starts_.pop_front()) {
    running_serials_.erase(recent_starts_.front().second);
  }
  context_.forwarder.follow_leader();
  const LeaderState state = get_leader_state();
  for (Queue& queue : queues_) {
    std::size_t count = 0;
    while (count < kMaxBatchSize && !queue.empty() && serve_first_entry(queue, state, now)) {
      ++count;
    }
    if (count == kMaxBatchSize) {
      schedule_step(now);
    }
  }
  send_pending_notices(state, now);
  if (count_entries() > 0) {
    schedule_step(now + kPollPeriod);
  }
  if (!notice_times_.empty()) {
    schedule_step(std::max(notice_times_.begin()->first.first, now + kPollPeriod));
  }
  length_gauge_.Set(static_cast<double>(count_entries()));
}

bool AdmissionQueue::serve_first_entry(Queue& queue, LeaderState state, TimePoint now) {
  const EntryPointer entry = queue.begin()->second;
  const ClientRequest& request = entry->request;
  const bool is_lookup = &queue == &queues_[kLookupQueue];
  const bool is_admission = &queue == &queues_[kAdmissionQueue];
  const bool is_paced =
      request.accepts_pending() && context_.leader && context_.leader->get_pools().has_pacing_backlog();
  const bool is_busy = !is_lookup && state == LeaderState::kReady &&
                       (running_serials_.size() >= get_running_limit() ||
                        (is_admission && (is_paced || !queues_[kResumeQueue].empty())));
  const bool awaits_leader =
      request.accepts_pending() && (state == LeaderState::kExpected || now < next_forward_time_ ||
                                    (state == LeaderState::kRenewing && is_admission));
  if ((is_busy || awaits_leader) && !has_expired(request, now) && !is_abandoned(request)) {
    return false;
  }
  queue.erase(queue.begin());
  if (request.client) {
    --request.client->queued_count;
  }
  if (is_abandoned(request)) {
    entry->is_answered = true;
    context_.counters.count_abandoned_request(request.get_type());
  } else if (is_busy) {
    refuse_request(entry);
  } else {
    if (!is_lookup) {
      running_serials_.insert(entry->serial);
      recent_starts_.emplace_back(now, entry->serial);
    }
    start_request(entry);
  }
  return true;
}

void AdmissionQueue::start_request(const EntryPointer& entry) {
  context_.service.handle_request(entry->request, [this, entry](const wire::PlacementResponse& response) {
    if (response.error().code() == wire::NOT_LEADER && entry->request.client) {
      forward_request(entry, response);
    } else {
      complete_request(entry, response);
    }
  });
}

void AdmissionQueue::forward_request(const EntryPointer& entry, const wire::PlacementResponse& refusal) {
  context_.forwarder.forward_request(
      entry->request, refusal, [this, entry](const wire::PlacementResponse& response) {
        const TimePoint now = context_.runtime.now();
        if (response.error().code() != wire::NOT_LEADER || !entry->request.accepts_pending() ||
            has_expired(entry->request, now) || get_leader_state() == LeaderState::kUnreachable) {
          complete_request(entry, response);
          return;
        }
        next_forward_time_ = now + kForwardPause;
        ++entry->request.client->queued_count;
        enqueue_entry(entry);
        finish_running(*entry);
      });
}

void AdmissionQueue::refuse_request(const EntryPointer& entry) {
  // The time in which the requests that are queued now will have been served, at the recent rate.
  const double queue_seconds = to_seconds(kMaxRunningTime) * static_cast<double>(count_entries()) /
                               static_cast<double>(std::max<std::size_t>(recent_starts_.size(), 1));
  wire::PlacementResponse response = make_refusal(
      make_retry_error(wire::UNAVAILABLE,
                       fmt::format("the controller is overloaded: {} requests are queued", count_entries())));
  response.mutable_error()->set_retry_after_ms(std::max<std::uint32_t>(
      response.error().retry_after_ms(), std::min(from_seconds(queue_seconds), kMaxRetryDelay) / 1ms));
  response.set_request_id(entry->request.get_request_id());
  response.set_is_authoritative(true);
  context_.counters.count_response(entry->request.get_type(), response);
  complete_request(entry, response);
}

void AdmissionQueue::complete_request(const EntryPointer& entry, const wire::PlacementResponse& response) {
  entry->is_answered = true;
  finish_running(*entry);
  entry->request.respond(response);
}

void AdmissionQueue::finish_running(const Entry& entry) {
  running_serials_.erase(entry.serial);
  if (count_entries() > 0) {
    schedule_step(context_.runtime.now());
  }
}

// Without a notice the client tries another controller, which it should if this one reaches no leader.
void AdmissionQueue::send_pending_notices(LeaderState state, TimePoint now) {
  while (!notice_times_.empty() && notice_times_.begin()->first.first <= now) {
    const EntryPointer entry = notice_times_.extract(notice_times_.begin()).mapped().lock();
    if (!entry || entry->is_answered || is_abandoned(entry->request)) {
      continue;
    }
    notice_times_[{now + kNoticePeriod, entry->serial}] = entry;
    if (state != LeaderState::kUnreachable) {
      wire::PlacementResponse notice;
      notice.set_request_id(entry->request.get_request_id());
      notice.set_is_pending(true);
      entry->request.respond(notice);
    }
  }
}

AdmissionQueue::LeaderState AdmissionQueue::get_leader_state() const {
  const Election& election = context_.election;
  if (context_.leader) {
    if (election.is_sole_leader()) {
      return context_.leader->is_rebuilt() ? LeaderState::kReady : LeaderState::kExpected;
    }
    const bool is_only_slow = !election.may_be_replaced() && !election.is_leader_without_relay() &&
                              election.get_store_error().empty();
    return is_only_slow ? LeaderState::kRenewing : LeaderState::kUnreachable;
  }
  if (context_.forwarder.can_forward()) {
    return LeaderState::kReady;
  }
  const bool is_cut_off =
      election.get_confirmation_time() > context_.forwarder.get_contact_time() + kUnreachableLeaderDuration;
  return is_cut_off || !election.get_store_error().empty() ? LeaderState::kUnreachable
                                                           : LeaderState::kExpected;
}

std::size_t AdmissionQueue::get_running_limit() const {
  return std::clamp<std::size_t>(recent_starts_.size() * kMaxPipelineLatency / kMaxRunningTime,
                                 kMinRunningLimit, kMaxRunningLimit);
}

std::size_t AdmissionQueue::count_entries() const {
  return queues_[kResumeQueue].size() + queues_[kLookupQueue].size() + queues_[kAdmissionQueue].size();
}

}  // namespace privacy_relay::controller
