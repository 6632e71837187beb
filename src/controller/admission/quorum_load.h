// What the relays' raised `witness` quorums cost the pool.
#pragma once

#include "controller/admission/admitted_streams.h"

namespace privacy_relay::controller {

struct QuorumLoad {
  double extra_dispatches_per_frame = 0;  // The mean over all admitted frames.
  std::size_t shed_stream_count = 0;      // Without the streams that the leader sheds too.
};

[[nodiscard]] bool is_shed_for_quorum(const StreamRecord& stream);
[[nodiscard]] QuorumLoad measure_quorum_load(const AdmittedStreams& table, RelayAllocations& allocations,
                                             double dispatches_per_frame);

}  // namespace privacy_relay::controller
