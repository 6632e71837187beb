#pragma once

#include "client/stream/controller_session.h"
#include "controller/frontend/client_request.h"
#include "foundation/config/config.h"
#include "protocol/shard_map.h"

namespace privacy_relay::controller {

// Knows the cell of each creator, and redirects or forwards the placement requests that are for another one.
class CellRouter {
 public:
  // `find_shard_map` returns null until the store has been read.
  CellRouter(Runtime& runtime, const Config& config, std::function<const ShardMap*()> find_shard_map,
             const Metrics& metrics);

  // Takes the addresses of the other cells from `config`.
  void set_cells(const Config& config);
  [[nodiscard]] CellId get_own_cell() const { return own_cell_; }
  [[nodiscard]] const std::vector<CellId>& get_cell_ids() const { return cell_ids_; }
  [[nodiscard]] const std::vector<CellAddresses>& get_http_addresses() const { return http_addresses_; }
  // For another cell this is a hint, which may be outdated or name a cell that is not configured.
  [[nodiscard]] CellId get_owner(CreatorId creator) const;

  // `request` must be authorized. Returns false, and does nothing, if it is for this cell.
  [[nodiscard]] bool route_request(const ClientRequest& request);

 private:
  struct ForwardedRequest {
    ClientRequest request;
    CellId cell{};
    std::unique_ptr<PlacementRequest> pending_request;
  };

  struct CellState {
    std::size_t request_count = 0;
    bool is_unavailable = false;
  };

  void forward_request(const ClientRequest& request, CreatorId creator, const CellAddresses& cell);
  void remove_request(std::uint64_t request_id);
  void remove_abandoned_requests();

  Runtime& runtime_;
  CellId own_cell_;
  std::function<const ShardMap*()> find_shard_map_;
  std::vector<CellId> cell_ids_;
  std::vector<CellAddresses> addresses_;
  std::vector<CellAddresses> http_addresses_;
  prometheus::Counter& redirect_counter_;
  prometheus::Counter& forward_counter_;
  std::optional<ControllerSession> session_;
  std::map<std::uint64_t, ForwardedRequest> requests_;  // By request ID.
  std::map<CellId, CellState> cell_states_;
  std::optional<PeriodicTimer> cleanup_timer_;
};

// The series of cell_routed_requests_total.
[[nodiscard]] prometheus::Counter& add_routing_counter(const Metrics& metrics, const std::string& action);
// For a creator whose shard belongs to `owner`, if the configuration lacks that cell.
[[nodiscard]] std::string describe_unknown_cell(CellId owner);

}  // namespace privacy_relay::controller
