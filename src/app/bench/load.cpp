#include "app/bench/load.h"

#include <algorithm>

namespace privacy_relay::bench {

Load::Load(Runtime& runtime, const Scenario& scenario, const LoadPlan& plan, LoadOptions options,
           FaceApi& faces)
    : context_{runtime, scenario, std::move(options)},
      plan_(plan),
      egress_(runtime, *context_.shared_controllers, context_.options.get_subscribe_token),
      is_refused_(plan.streams.size()),
      writes_(context_, plan, faces),
      start_timer_(runtime.create_timer([this] { start_due_sessions(); })),
      cleanup_timer_(runtime, 100ms, [this] { remove_finished_sessions(); }) {
  for (std::uint32_t stream_index = 0; stream_index < plan.streams.size(); ++stream_index) {
    if (context_.owns_shard_key(stream_index)) {
      for (const PlannedSession& session : plan.streams[stream_index].sessions) {
        pending_starts_.push_back({&plan.streams[stream_index], &session});
      }
    }
  }
  std::stable_sort(pending_starts_.begin(), pending_starts_.end(),
                   [](const SessionStart& left, const SessionStart& right) {
                     return left.session->start < right.session->start;
                   });
  std::reverse(pending_starts_.begin(), pending_starts_.end());
  start_timer_->arm_at(context_.options.start_time);
}

bool Load::is_finished() const {
  return pending_starts_.empty() && sessions_.empty() && grant_sessions_.empty() && writes_.is_finished();
}

void Load::start_due_sessions() {
  const Duration now = context_.get_elapsed_time();
  for (; !pending_starts_.empty(); pending_starts_.pop_back()) {
    const SessionStart& start = pending_starts_.back();
    if (start.session->start > now) {
      start_timer_->arm_at(context_.options.start_time + start.session->start);
      return;
    }
    const StreamGroup& group = context_.scenario.stream_groups[start.stream->group_index];
    if (!group.is_publishing) {
      grant_sessions_.emplace_back(context_, group, *start.session);
    } else if (!is_refused_[start.stream - plan_.streams.data()]) {
      sessions_.push_back(
          {start.stream, std::make_unique<StreamSession>(context_, egress_, *start.stream, *start.session)});
    }
  }
}

void Load::remove_finished_sessions() {
  grant_sessions_.remove_if(std::mem_fn(&GrantSession::is_finished));
  sessions_.remove_if([this](const ActiveSession& active) {
    if (active.session->is_refused()) {
      is_refused_[active.stream - plan_.streams.data()] = true;
    }
    return active.session->is_finished();
  });
}

}  // namespace privacy_relay::bench
