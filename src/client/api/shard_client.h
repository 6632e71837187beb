#pragma once

#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "client/api/failover_http_client.h"
#include "foundation/config/config.h"
#include "protocol/shard_table.h"

namespace privacy_relay {

// A blocking client of the routes below /v1/shards, in every cell of a deployment. Its methods throw
// std::runtime_error if a request is refused, or a cell has not answered within `timeout`.
class ShardClient {
 public:
  ShardClient(const Config& config, std::string admin_token, Duration timeout);

  [[nodiscard]] const std::vector<CellId>& get_cells() const { return cells_; }
  // The result includes every change that was acknowledged before the call.
  [[nodiscard]] ShardTable fetch_table(CellId cell);
  [[nodiscard]] std::vector<ShardTable> fetch_tables();
  // Assigns the shards of a new deployment to their default cells, and tells each cell the newest owners,
  // which it returns. It also throws if a shard's owner is not in the configuration, or has lost the shard.
  ShardMap synchronize_owners();

  // Returns false if the source's table does not permit that now.
  [[nodiscard]] bool start_move(CellId source, CellId target, const std::vector<ShardId>& shards);
  void cancel_move(CellId source);
  // Says how far the source's leader has come, or what it waits for.
  [[nodiscard]] std::string describe_move(CellId source);
  void wait_for(Duration duration);

 private:
  HttpResult try_request(CellId cell, const std::string& method, const std::string& target, std::string body,
                         Duration timeout);
  nlohmann::json send_request(CellId cell, const std::string& method, const std::string& target,
                              std::string body = {});
  ShardTable send_hints(CellId cell, const ShardMap& hints);

  std::vector<CellId> cells_;
  std::string token_;
  Duration timeout_;
  EventLoop loop_;
  std::map<CellId, FailoverHttpClient> clients_;
};

// The owner with the highest epoch in any of `tables`, for each shard.
[[nodiscard]] ShardMap select_newest_owners(std::span<const ShardTable> tables);

// Gives every shard to its default cell, as move_shards() does.
void balance_shards(const Config& config, std::string admin_token, Duration timeout);

}  // namespace privacy_relay
