#include "controller/admission/quorum_load.h"

#include <algorithm>

namespace privacy_relay::controller {
namespace {

const wire::PoolReport& get_pool_report(const RelayAllocation& relay) {
  return relay.node != nullptr && relay.node->is_live ? relay.node->load.pool()
                                                      : wire::PoolReport::default_instance();
}

}  // namespace

bool is_shed_for_quorum(const StreamRecord& stream) {
  const StreamId first_shed_id{get_pool_report(*stream.relays.primary).shed_from_stream_id()};
  return first_shed_id != StreamId{} && stream.get_id() >= first_shed_id;
}

QuorumLoad measure_quorum_load(const AdmittedStreams& table, RelayAllocations& allocations,
                               double dispatches_per_frame) {
  QuorumLoad load;
  bool is_any_shedding = false;
  for (const auto& [address, relay] : allocations.get_all()) {
    const wire::PoolReport& report = get_pool_report(relay);
    if (report.raised_quorum_size() > dispatches_per_frame && relay.primary_load.stream_count > 0) {
      load.extra_dispatches_per_frame += (report.raised_quorum_size() - dispatches_per_frame) *
                                         relay.primary_load.frames_per_second /
                                         table.get_total_load().frames_per_second;
      is_any_shedding = is_any_shedding || report.shed_from_stream_id() != 0;
    }
  }
  if (is_any_shedding) {
    load.shed_stream_count = std::ranges::count_if(table.get_streams(), [&](const auto& entry) {
      return is_shed_for_quorum(entry.second) && !table.is_shed(entry.first);
    });
  }
  return load;
}

}  // namespace privacy_relay::controller
