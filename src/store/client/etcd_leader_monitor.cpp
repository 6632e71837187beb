#include "store/client/etcd_leader_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace privacy_relay::store {
namespace {

constexpr Duration kProbePeriod = 100ms;
constexpr Duration kProbeTimeout = 2s;
// A follower names a dead leader until its election timeout, at most 1 s.
constexpr Duration kFollowerDelay = 1200ms;

}  // namespace

EtcdLeaderMonitor::EtcdLeaderMonitor(EventLoop& loop, const std::vector<StoreAddresses>& stores,
                                     std::function<void()> on_change)
    : loop_(loop),
      on_change_(std::move(on_change)),
      client_(loop, Role::kStore),
      probe_timer_(loop, kProbePeriod, [this] { send_probes(); }) {
  for (const StoreAddresses& store : stores) {
    members_.push_back({store.client_address});
  }
  send_probes();
}

const std::string* EtcdLeaderMonitor::find_leader_address() const {
  return leader_ ? &members_[leader_->index].address : nullptr;
}

void EtcdLeaderMonitor::reset_leader() {
  leader_.reset();
  for (Member& member : members_) {
    member.status = {};
  }
  probe_all_members();
  on_change_();
}

void EtcdLeaderMonitor::probe_all_members() {
  for (std::size_t index = 0; index < members_.size(); ++index) {
    send_probe(index);
  }
}

void EtcdLeaderMonitor::send_probes() {
  if (leader_ && members_[leader_->index].status.is_leader() && !members_[leader_->index].is_probe_pending) {
    send_probe(leader_->index);
  } else {
    probe_all_members();
  }
}

void EtcdLeaderMonitor::send_probe(std::size_t index) {
  if (!std::exchange(members_[index].is_probe_pending, true)) {
    client_.send(make_status_call(members_[index].address, kProbeTimeout),
                 [this, index](const HttpResult& result) { handle_probe_result(index, result); });
  }
}

void EtcdLeaderMonitor::handle_probe_result(std::size_t index, const HttpResult& result) {
  Member& member = members_[index];
  member.is_probe_pending = false;
  std::string reason = "it is not the leader";
  try {
    member.status = decode_status(result);
  } catch (const std::exception& error) {
    member.status = {};
    reason = error.what();
  }
  const std::optional<Leader> previous = std::exchange(leader_, select_member());
  if (leader_ == previous) {
    return;
  }
  if (leader_) {
    spdlog::info("store member {} {} in term {}", leader_->index,
                 members_[leader_->index].status.is_leader() ? "leads" : "forwards to the leader",
                 leader_->term);
  } else if (previous) {
    spdlog::warn("store member {} is no longer used: {}", previous->index, reason);
    probe_all_members();
  }
  on_change_();
}

std::optional<EtcdLeaderMonitor::Leader> EtcdLeaderMonitor::select_member() {
  const auto get_rank = [this](const Member& member) {
    const EtcdStatus& status = member.status;
    const bool is_selected = leader_ && &member == &members_[leader_->index];
    return std::tuple(status.leader_id != 0 && !status.is_learner, status.term, status.is_leader(),
                      is_selected);
  };
  const auto best = std::ranges::max_element(members_, {}, get_rank);
  const Leader selection{static_cast<std::size_t>(best - members_.begin()), best->status.term};
  if (best->status.is_leader() || !std::get<0>(get_rank(*best))) {
    unreachable_leader_time_.reset();
    return best->status.is_leader() ? std::optional(selection) : std::nullopt;
  }
  unreachable_leader_time_ = unreachable_leader_time_.value_or(loop_.now());
  return loop_.now() - *unreachable_leader_time_ >= kFollowerDelay ? std::optional(selection) : std::nullopt;
}

}  // namespace privacy_relay::store
