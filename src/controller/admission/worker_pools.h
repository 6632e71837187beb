#pragma once

#include "controller/admission/pool_admission.h"
#include "foundation/config/config.h"

namespace privacy_relay::controller {

// The PoolAdmission of each worker pool, and the choice of a stream's pool. A pool's relays use only its
// workers, and a stream uses only its pool's relays. See journal/worker-zones.md.
class WorkerPools {
 public:
  // The last two arguments are those of PoolAdmission.
  WorkerPools(const PoolAdmission::Context& context, const std::vector<WorkerPoolConfig>& configs,
              double previous_frames_per_second, double dispatches_per_frame);

  // Creates the pool on first use.
  PoolAdmission& get_pool(const std::string& name);
  [[nodiscard]] const std::map<std::string, PoolAdmission>& get_all() const { return pools_; }

  // Returns the pool of the publisher's `zone`, whether or not it has room. Without a zone, returns the pool
  // with the most room.
  [[nodiscard]] PoolAdmission& select_pool(CreatorId creator, const std::string& zone,
                                           const StreamLoad& load);
  // Returns an error if pools are configured and none lists `zone`.
  [[nodiscard]] std::optional<wire::Error> find_zone_error(const std::string& zone) const;

  // These apply PoolAdmission's method of the same name to every pool.
  void add_relay(const RelayMember& node);
  void measure_capacity();
  void finish_rebuild();
  [[nodiscard]] bool update_percentiles();
  [[nodiscard]] bool update_median_share();
  void record_resume(double frames_per_second);
  [[nodiscard]] std::optional<StreamId> take_due_stream();
  // These two are true if they are for every pool, and for any pool.
  [[nodiscard]] bool has_pacing_backlog() const;
  [[nodiscard]] bool is_capacity_known() const;

  // The load that relays may know of, which the next leader must reserve.
  [[nodiscard]] double get_installed_frames_per_second() const;

 private:
  PoolAdmission::Context context_;
  double previous_frames_per_second_;
  double dispatches_per_frame_;
  bool has_configured_pools_;
  bool is_rebuilt_ = false;
  std::map<std::string, PoolAdmission> pools_;  // Never empty.
  // From the configuration, and from the relays in case this controller's file is older than theirs.
  std::map<std::string, std::string> pool_names_by_zone_;
};

}  // namespace privacy_relay::controller
