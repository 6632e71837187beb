#pragma once

#include <deque>

#include "base/metrics.h"
#include "controller/admission/stream_installer.h"

namespace privacy_relay {

// Moves streams to a relay that carries far less than the others, typically after a restart. A move has
// two steps: the relay becomes the standby, and after it has warmed up the primary hands the stream over.
class Rebalancer {
 public:
  Rebalancer(Runtime& runtime, AdmittedStreams& table, RelayAllocations& allocations,
             StreamInstaller& installer, const Metrics& metrics);

  // Call it on every tick of the leader. Each round finishes the moves that are due and starts new ones.
  void run_round();

 private:
  struct Move {
    StreamId stream{};
    std::uint64_t generation = 0;
    TimePoint start_time;
  };

  void start_moves();
  void finish_moves();
  // Returns null if the stream has ended or its placement has changed since the move started.
  [[nodiscard]] StreamRecord* find_moving_stream(const Move& move);
  // Returns an active stream of `source` that `target` can become the standby of, or null.
  [[nodiscard]] StreamRecord* select_stream(RelayAllocation& source, RelayAllocation& target);

  Runtime& runtime_;
  AdmittedStreams& table_;
  RelayAllocations& allocations_;
  StreamInstaller& installer_;
  std::deque<Move> moves_;  // Whose hand-over has not been requested yet.
  TimePoint next_round_time_;
  prometheus::Counter& move_counter_;
};

}  // namespace privacy_relay
