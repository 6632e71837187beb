#include "store/store_monitor.h"

#include "store/etcd_gateway.h"

namespace privacy_relay::store {
namespace {

constexpr Duration kProbePeriod = 1s;
constexpr Duration kMemberTimeout = 2s;
// Longer than an election, which fails single writes.
constexpr Duration kMaxWriteAge = 3500ms;

}  // namespace

StoreMonitor::StoreMonitor(EventLoop& loop, Store& store, const std::vector<StoreAddresses>& stores,
                           std::string probe_key, const Metrics& metrics)
    : loop_(loop),
      store_(store),
      probe_key_(std::move(probe_key)),
      is_writable_gauge_(metrics.add_gauge("store_is_writable", "1 while this controller's writes succeed.")),
      client_(loop, Role::kStore),
      probe_timer_(loop, kProbePeriod, [this] { send_probes(); }) {
  for (const StoreAddresses& addresses : stores) {
    members_.push_back({.address = addresses.client_address, .error = "no answer yet"});
  }
  send_probes();
}

StoreHealth StoreMonitor::get_health() const {
  StoreHealth health{.members = members_};
  if (!last_write_time_ || loop_.now() - *last_write_time_ > kMaxWriteAge) {
    health.write_error = last_write_error_.empty() ? "the store does not answer" : last_write_error_;
  }
  return health;
}

void StoreMonitor::send_probes() {
  is_writable_gauge_.Set(get_health().write_error.empty() ? 1 : 0);
  send_write_probe();
  for (StoreMemberHealth& member : members_) {
    client_.send(make_status_call(member.address, kMemberTimeout), [&member](const HttpResult& result) {
      try {
        const EtcdStatus status = decode_status(result);
        member.is_leader = status.is_leader();
        member.error = status.is_learner ? "it is still copying the data" : status.errors;
      } catch (const std::exception& error) {
        member.is_leader = false;
        member.error = error.what();
      }
    });
  }
}

void StoreMonitor::send_write_probe() {
  if (std::exchange(is_write_pending_, true)) {
    return;
  }
  store_.execute({.puts = {{probe_key_, ""}}}, [this](const StoreResult& result) {
    is_write_pending_ = false;
    last_write_error_ = result.error;
    if (result.error.empty()) {
      last_write_time_ = loop_.now();
    }
  });
}

}  // namespace privacy_relay::store
