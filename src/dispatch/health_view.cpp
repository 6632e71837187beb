#include "dispatch/health_view.h"

#include <algorithm>

#include "protocol/codec.h"

namespace privacy_relay {
namespace {

constexpr Duration kReportPeriod = 100ms;
// Failures that are observed together share one report.
constexpr Duration kFailureReportDelay = 2ms;
constexpr Duration kLossReportDelay = 5ms;

}  // namespace

HealthView::HealthView(Runtime& runtime, ControllerLinks& links, Delegate& delegate)
    : runtime_(runtime),
      links_(links),
      delegate_(delegate),
      report_timer_(runtime.create_timer([this] { send_report(); })),
      controllers_(links.size()) {
  links_.add_observer(*this);
}

wire::Evidence& HealthView::add_evidence(std::uint64_t worker_incarnation, wire::EvidenceKind kind,
                                         CreatorId creator) {
  wire::Evidence& evidence = *report_.add_evidence();
  evidence.set_worker_incarnation(worker_incarnation);
  evidence.set_kind(kind);
  evidence.set_creator_id(to_integer(creator));
  schedule_report(runtime_.now() + (kind == wire::CANARY_PASSED ? kReportPeriod : kFailureReportDelay));
  return evidence;
}

void HealthView::on_link_up(std::size_t /*controller_index*/) {
  schedule_report(runtime_.now());
}

void HealthView::schedule_report(TimePoint time) {
  if (time < next_report_time_) {
    next_report_time_ = time;
    report_timer_->arm_at(time);
  }
}

void HealthView::send_report() {
  const TimePoint now = runtime_.now();
  report_times_.push_back(now);
  while (now - report_times_.front() > kMaxUpdateAge) {
    report_times_.pop_front();
  }
  report_.set_report_id(++last_report_id_);
  report_.set_healthy_worker_count(static_cast<std::uint32_t>(healthy_count_));
  delegate_.fill_report(report_);
  links_.broadcast(MessageType::kHealthReport, report_);
  report_.Clear();
  next_report_time_ = TimePoint::max();
  schedule_report(now + kReportPeriod);
  if (update_counted_controllers()) {
    merge_all_opinions();
  }
}

void HealthView::on_link_message(std::size_t controller_index, const Message& message) {
  if (message.type != MessageType::kHealthUpdate) {
    return;
  }
  const auto update = parse_proto<wire::HealthUpdate>(message);
  if (!update) {
    // The update may have held a verdict; a new connection starts with a snapshot.
    links_.reset(controller_index);
    return;
  }
  if (update->is_snapshot()) {
    for (auto& [incarnation, worker] : workers_) {
      worker.opinions[controller_index] = {};
    }
  }
  for (const wire::WorkerEntry& entry : update->workers()) {
    const auto [worker, is_new] = workers_.try_emplace(entry.worker().incarnation());
    if (is_new) {
      worker->second.hello = entry.worker();
      worker->second.opinions.resize(controllers_.size());
    }
    worker->second.opinions[controller_index] = {entry.state(), entry.is_probe_assigned()};
    if (!update->is_snapshot()) {
      merge_opinions(worker);
    }
  }
  record_answer(controller_index, update->report_id());
  if (update_counted_controllers() || update->is_snapshot()) {
    merge_all_opinions();
  }
  for (const std::uint64_t incarnation : update->probe_now()) {
    delegate_.on_probe_request(incarnation);
  }
}

void HealthView::record_answer(std::size_t controller_index, std::uint64_t report_id) {
  const std::uint64_t newer_report_count = last_report_id_ - report_id;
  if (newer_report_count >= report_times_.size()) {
    return;
  }
  const TimePoint report_time = report_times_[report_times_.size() - 1 - newer_report_count];
  controllers_[controller_index].answered_report_time = report_time;
  for (const ControllerRecord& candidate : controllers_) {
    const auto answer_count = std::count_if(controllers_.begin(), controllers_.end(), [&](const auto& other) {
      return other.answered_report_time >= candidate.answered_report_time;
    });
    if (static_cast<std::size_t>(answer_count) >= links_.get_majority_size()) {
      majority_report_time_ = std::max(majority_report_time_, candidate.answered_report_time);
    }
  }
}

bool HealthView::update_counted_controllers() {
  const TimePoint now = runtime_.now();
  if (get_update_age(now) > kMaxUpdateAge) {
    // Dispatch has stopped. Keeping the last view keeps connections and faces ready for the recovery.
    return false;
  }
  bool has_changed = false;
  for (ControllerRecord& controller : controllers_) {
    const bool is_recent = now - controller.answered_report_time <= kMaxUpdateAge;
    has_changed |= std::exchange(controller.is_counted, is_recent) != is_recent;
  }
  return has_changed;
}

void HealthView::merge_all_opinions() {
  for (auto worker = workers_.begin(); worker != workers_.end();) {
    worker = merge_opinions(worker);
  }
}

// Returns the iterator of the next worker.
HealthView::WorkerMap::iterator HealthView::merge_opinions(WorkerMap::iterator worker) {
  WorkerRecord& record = worker->second;
  PoolVerdict status;
  bool is_overridden = false;
  bool is_on_probation = false;
  bool is_listed = false;
  for (std::size_t index = 0; index < controllers_.size(); ++index) {
    const Opinion& opinion = record.opinions[index];
    is_listed |= opinion.state != wire::WORKER_REMOVED;
    if (!controllers_[index].is_counted || opinion.state == wire::WORKER_REMOVED) {
      continue;
    }
    status.is_member = true;
    status.is_healthy |= opinion.state == wire::WORKER_HEALTHY;
    status.is_probe_assigned |= opinion.is_probe_assigned;
    is_on_probation |= opinion.state == wire::WORKER_PROBATION;
    status.is_awaiting_passes |= opinion.state == wire::WORKER_QUARANTINED;
    is_overridden |= opinion.state != wire::WORKER_HEALTHY && opinion.state != wire::WORKER_PROBATION;
  }
  // A returning controller has every worker on probation. It relearns from the normal canaries: fast ones
  // to the whole pool would take slots from frames.
  status.is_awaiting_passes |= is_on_probation && !status.is_healthy;
  status.is_healthy &= !is_overridden;
  healthy_count_ += (status.is_healthy ? 1 : 0) - (record.status.is_healthy ? 1 : 0);
  if (record.status.is_healthy && !status.is_healthy) {
    // The leader sheds load only once the relays confirm a loss of capacity.
    schedule_report(runtime_.now() + kLossReportDelay);
  }
  if (std::exchange(record.status, status) != status) {
    delegate_.on_worker_status(record.hello, status);
  }
  return is_listed ? std::next(worker) : workers_.erase(worker);
}

}  // namespace privacy_relay
