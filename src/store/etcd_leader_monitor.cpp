#include "store/etcd_leader_monitor.h"

#include <spdlog/spdlog.h>

#include "store/etcd_gateway.h"

namespace privacy_relay::store {
namespace {

constexpr Duration kProbePeriod = 100ms;
constexpr Duration kProbeTimeout = 2s;

}  // namespace

EtcdLeaderMonitor::EtcdLeaderMonitor(EventLoop& loop, const std::vector<StoreAddresses>& stores,
                                     std::function<void()> on_change)
    : on_change_(std::move(on_change)),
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
  send_probes();
  on_change_();
}

void EtcdLeaderMonitor::send_probes() {
  const bool is_leader_responsive = leader_ && !members_[leader_->index].is_probe_pending;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    if (!member.is_probe_pending && (!is_leader_responsive || index == leader_->index)) {
      member.is_probe_pending = true;
      client_.send(make_status_call(member.address, kProbeTimeout),
                   [this, index](const HttpResult& result) { handle_probe_result(index, result); });
    }
  }
}

void EtcdLeaderMonitor::handle_probe_result(std::size_t index, const HttpResult& result) {
  members_[index].is_probe_pending = false;
  EtcdStatus status;
  std::string reason = "it is not the leader";
  try {
    status = decode_status(result);
  } catch (const std::exception& error) {
    reason = error.what();
  }
  if (status.is_leader() && (!leader_ || status.term > leader_->term)) {
    spdlog::info("store member {} leads in term {}", index, status.term);
    leader_ = Leader{index, status.term};
    on_change_();
  } else if (!status.is_leader() && leader_ && leader_->index == index) {
    spdlog::warn("store member {} is no longer used: {}", index, reason);
    reset_leader();
  }
}

}  // namespace privacy_relay::store
