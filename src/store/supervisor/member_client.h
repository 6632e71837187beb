#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "foundation/config/config.h"
#include "foundation/http/http_client.h"
#include "store/client/etcd_gateway.h"
#include "store/client/etcd_transaction.h"
#include "store/client/store.h"
#include "store/supervisor/member_status.h"

namespace privacy_relay::store_supervisor {

struct EtcdMember {
  std::uint64_t id = 0;
  std::string name;  // Empty until the member has started.
  std::string peer_url;
  bool is_learner = false;
};

// The syncs of a member's write-ahead log since its etcd started.
struct SyncTotals {
  double count = 0;
  double seconds = 0;
};

// Blocking calls to the supervisors and the etcd servers of the store, by member index. They run `loop`.
// Membership calls throw std::exception on failure; a change may then still take effect.
class MemberClient {
 public:
  MemberClient(EventLoop& loop, std::vector<StoreAddresses> stores);

  // One element for each member; empty if it does not answer.
  [[nodiscard]] std::vector<std::optional<MemberStatus>> get_supervisor_statuses();
  // etcd answers only once it has caught up with the cluster after its start.
  [[nodiscard]] std::optional<store::EtcdStatus> get_etcd_status(std::size_t index);
  [[nodiscard]] std::optional<SyncTotals> get_sync_totals(std::size_t index);
  // Throws std::exception on failure.
  [[nodiscard]] store::DatabaseHash hash_database(std::size_t index, std::int64_t revision);
  // PUT adds `token` to the StopTokens of member `index`, and DELETE consumes it. Returns true on success.
  bool send_stop_token(std::size_t index, const std::string& method, const std::string& token);

  [[nodiscard]] std::vector<EtcdMember> list_members(std::size_t index);
  // Returns all members, the new one included.
  [[nodiscard]] std::vector<EtcdMember> add_learner(std::size_t index, const std::string& peer_url);
  void promote_learner(std::size_t index, std::uint64_t member_id);
  void remove_member(std::size_t index, std::uint64_t member_id);
  void update_peer_url(std::size_t index, std::uint64_t member_id, const std::string& peer_url);
  // Makes another voter the leader, if member `index` leads and there is one.
  void hand_over_leadership(std::size_t index);
  void transfer_leadership(std::size_t leader_index, std::size_t target_index);

  // Sends `count` copies of `transaction` at once, and returns the store's revision after one of them.
  std::int64_t execute_transactions(std::size_t index, const store::StoreTransaction& transaction,
                                    std::size_t count);
  [[nodiscard]] std::vector<store::StoreEntry> read_range(std::size_t index, const store::StoreRange& range);
  // Both return once member `index` has finished.
  void compact_history(std::size_t index, std::int64_t revision);
  void defragment_database(std::size_t index);

 private:
  nlohmann::json call_etcd(std::size_t index, const std::string& method_path, const nlohmann::json& request,
                           Duration timeout = 1s);

  EventLoop& loop_;
  std::vector<StoreAddresses> stores_;
  HttpClient client_;
  HttpClient grpc_client_;
};

}  // namespace privacy_relay::store_supervisor
