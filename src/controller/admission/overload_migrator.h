#pragma once

#include "base/metrics.h"
#include "controller/admission/stream_installer.h"

namespace privacy_relay::controller {

// Hands the streams that a relay sheds for lack of CPU time over to their standbys, where those have room.
// A standby has the face and the worker connections, so the move needs no preparation.
class OverloadMigrator {
 public:
  // A standby's load report shows the effect of one round before the next.
  static constexpr Duration kRoundPeriod = 500ms;

  OverloadMigrator(AdmittedStreams& table, RelayAllocations& allocations, StreamInstaller& installer,
                   const Metrics& metrics);

  void run_round();

 private:
  // The load that this round has handed to each standby, by RelayAllocation::index.
  using AddedLoads = absl::btree_map<std::uint32_t, StreamLoad>;

  void migrate_streams(const RelayAllocation& relay, AddedLoads& added_loads, std::size_t& move_count);

  AdmittedStreams& table_;
  RelayAllocations& allocations_;
  StreamInstaller& installer_;
  prometheus::Counter& move_counter_;
};

}  // namespace privacy_relay::controller
