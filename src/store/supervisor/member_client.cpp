#include "store/supervisor/member_client.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "foundation/http/send_calls.h"

namespace privacy_relay::store_supervisor {
namespace {

using nlohmann::json;

constexpr Duration kStatusTimeout = 1s;
constexpr Duration kTransactionTimeout = 10s;
constexpr Duration kMaintenanceTimeout = 600s;

std::vector<EtcdMember> decode_members(const json& response) {
  std::vector<EtcdMember> members;
  for (const json& member : response.at("members")) {
    members.push_back({.id = store::decode_integer(member, "ID"),
                       .name = member.value("name", ""),
                       .peer_url = member.at("peerURLs").at(0),
                       .is_learner = member.value("isLearner", false)});
  }
  return members;
}

// `page` is in Prometheus's text format.
bool parse_metric(const std::string& page, const std::string& name, double& value) {
  const std::string prefix = "\n" + name + " ";
  const std::size_t offset = page.find(prefix);
  const std::size_t begin = offset + prefix.size();
  return offset != std::string::npos &&
         absl::SimpleAtod(page.substr(begin, page.find('\n', begin) - begin), &value);
}

}  // namespace

MemberClient::MemberClient(EventLoop& loop, std::vector<StoreAddresses> stores)
    : loop_(loop),
      stores_(std::move(stores)),
      client_(loop, Role::kStore),
      grpc_client_(loop, Role::kStore) {}

std::vector<std::optional<MemberStatus>> MemberClient::get_supervisor_statuses() {
  std::vector<HttpCall> calls;
  for (const StoreAddresses& store : stores_) {
    calls.push_back({.address = store.http_address, .target = "/v1/status", .timeout = kStatusTimeout});
  }
  std::vector<std::optional<MemberStatus>> statuses;
  for (const HttpResult& result : send_calls(loop_, client_, std::move(calls))) {
    statuses.push_back(result.response.status == 200 ? decode_member_status(result.response.body)
                                                     : std::nullopt);
  }
  return statuses;
}

std::optional<store::EtcdStatus> MemberClient::get_etcd_status(std::size_t index) {
  const HttpResult result =
      send_calls(loop_, client_, {store::make_status_call(stores_[index].client_address, kStatusTimeout)})[0];
  return result.response.status == 200 ? std::optional(store::decode_status(result)) : std::nullopt;
}

std::optional<SyncTotals> MemberClient::get_sync_totals(std::size_t index) {
  const HttpCall call{
      .address = stores_[index].client_address, .target = "/metrics", .timeout = kStatusTimeout};
  const std::string page = send_calls(loop_, client_, {call})[0].response.body;
  SyncTotals totals;
  const bool is_valid = parse_metric(page, "etcd_disk_wal_fsync_duration_seconds_count", totals.count) &&
                        parse_metric(page, "etcd_disk_wal_fsync_duration_seconds_sum", totals.seconds);
  return is_valid ? std::optional(totals) : std::nullopt;
}

store::DatabaseHash MemberClient::hash_database(std::size_t index, std::int64_t revision) {
  const HttpCall call = store::make_hash_call(stores_[index].client_address, revision, kTransactionTimeout);
  return store::decode_hash_result(send_calls(loop_, grpc_client_, {call})[0]);
}

bool MemberClient::send_stop_token(std::size_t index, const std::string& method, const std::string& token) {
  const HttpCall call{.method = method,
                      .address = stores_[index].http_address,
                      .target = "/v1/stop-tokens/" + token,
                      .timeout = kStatusTimeout};
  return send_calls(loop_, client_, {call})[0].response.status == 200;
}

std::vector<EtcdMember> MemberClient::list_members(std::size_t index) {
  return decode_members(call_etcd(index, "cluster/member/list", json::object()));
}

std::vector<EtcdMember> MemberClient::add_learner(std::size_t index, const std::string& peer_url) {
  return decode_members(
      call_etcd(index, "cluster/member/add", {{"peerURLs", json::array({peer_url})}, {"isLearner", true}}));
}

void MemberClient::promote_learner(std::size_t index, std::uint64_t member_id) {
  call_etcd(index, "cluster/member/promote", {{"ID", member_id}});
}

void MemberClient::remove_member(std::size_t index, std::uint64_t member_id) {
  call_etcd(index, "cluster/member/remove", {{"ID", member_id}});
}

void MemberClient::update_peer_url(std::size_t index, std::uint64_t member_id, const std::string& peer_url) {
  call_etcd(index, "cluster/member/update", {{"ID", member_id}, {"peerURLs", json::array({peer_url})}});
}

void MemberClient::hand_over_leadership(std::size_t index) {
  if (!get_etcd_status(index).value_or(store::EtcdStatus{}).is_leader()) {
    return;
  }
  const std::vector<std::optional<MemberStatus>> statuses = get_supervisor_statuses();
  for (std::size_t other = 0; other < statuses.size(); ++other) {
    if (other != index && statuses[other] && statuses[other]->state == MemberState::kVoting &&
        statuses[other]->has_leader) {
      transfer_leadership(index, other);
      return;
    }
  }
}

void MemberClient::transfer_leadership(std::size_t leader_index, std::size_t target_index) {
  call_etcd(leader_index, "maintenance/transfer-leadership",
            {{"targetID", get_etcd_status(target_index).value().member_id}});
}

std::int64_t MemberClient::execute_transactions(std::size_t index, const store::StoreTransaction& transaction,
                                                std::size_t count) {
  const HttpCall call =
      store::make_transaction_call(stores_[index].client_address, transaction, kTransactionTimeout);
  std::int64_t revision = 0;
  for (const HttpResult& result : send_calls(loop_, grpc_client_, std::vector(count, call))) {
    revision = store::decode_transaction_result(result, transaction.reads.size()).revision;
  }
  return revision;
}

std::vector<store::StoreEntry> MemberClient::read_range(std::size_t index, const store::StoreRange& range) {
  const HttpCall call =
      store::make_transaction_call(stores_[index].client_address, {.reads = {range}}, kTransactionTimeout);
  return store::decode_transaction_result(send_calls(loop_, grpc_client_, {call})[0], 1).ranges.at(0);
}

void MemberClient::compact_history(std::size_t index, std::int64_t revision) {
  call_etcd(index, "kv/compaction", {{"revision", revision}, {"physical", true}}, kMaintenanceTimeout);
}

void MemberClient::defragment_database(std::size_t index) {
  call_etcd(index, "maintenance/defragment", json::object(), kMaintenanceTimeout);
}

json MemberClient::call_etcd(std::size_t index, const std::string& method_path, const json& request,
                             Duration timeout) {
  try {
    return store::decode_json_response(
        send_calls(loop_, client_,
                   {store::make_etcd_call(stores_[index].client_address, method_path, request, timeout)})[0]);
  } catch (const std::exception& error) {
    throw std::runtime_error(fmt::format("{} on member {} failed: {}", method_path, index, error.what()));
  }
}

}  // namespace privacy_relay::store_supervisor
