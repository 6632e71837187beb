#include "store/client/store_monitor.h"

#include <nlohmann/json.hpp>

#include "store/client/etcd_gateway.h"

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
      stores_(stores),
      supervisor_details_(stores.size()),
      stall_detector_(stores.size()),
      client_(loop, Role::kStore),
      probe_timer_(loop, kProbePeriod, [this] { send_probes(); }) {
  for (const StoreAddresses& addresses : stores) {
    members_.push_back({.address = addresses.client_address, .error = "no answer yet"});
  }
  send_probes();
}

StoreHealth StoreMonitor::get_health() const {
  StoreHealth health{.members = members_};
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (!members_[index].error.empty() && !supervisor_details_[index].empty()) {
      health.members[index].error = supervisor_details_[index];
    }
  }
  if (!last_write_time_ || loop_.now() - *last_write_time_ > kMaxWriteAge) {
    health.write_error = last_write_error_.empty() ? "the store does not answer" : last_write_error_;
  }
  return health;
}

void StoreMonitor::send_probes() {
  is_writable_gauge_.Set(get_health().write_error.empty() ? 1 : 0);
  send_write_probe();
  for (std::size_t index = 0; index < members_.size(); ++index) {
    client_.send(make_status_call(members_[index].address, kMemberTimeout),
                 [this, index](const HttpResult& result) { handle_status(index, result); });
  }
}

void StoreMonitor::handle_status(std::size_t index, const HttpResult& result) {
  StoreMemberHealth& member = members_[index];
  EtcdStatus status;
  try {
    status = decode_status(result);
    member.error = status.is_learner ? "it is still copying the data" : status.errors;
    supervisor_details_[index].clear();
  } catch (const std::exception& error) {
    member.error = error.what();
    request_supervisor_detail(index);
  }
  stall_detector_.set_status(index, status, loop_.now());
  member.is_leader = status.is_leader() && !stall_detector_.is_stalled(index);
  if (member.error.empty() && stall_detector_.is_stalled(index)) {
    member.error = kStallDescription;
  }
}

void StoreMonitor::request_supervisor_detail(std::size_t index) {
  client_.send({.address = stores_[index].http_address, .target = "/v1/status", .timeout = kMemberTimeout},
               [this, index](const HttpResult& result) {
                 try {
                   supervisor_details_[index] = decode_json_response(result).at("detail");
                 } catch (const std::exception&) {
                   supervisor_details_[index].clear();
                 }
               });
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
