#pragma once

#include <deque>

#include "controller/admission/stream_installer.h"
#include "foundation/base/metrics.h"

namespace privacy_relay::controller {

// Moves the streams of an ejected relay, and those that a relay sheds, to their standbys. It also moves
// streams to a healthy relay of their publishers' zone, and to one that carries far less than the others of
// its zone, typically after a restart. Such a move has three steps: the relay becomes the candidate, then the
// standby once it has the face, and after it has warmed up the primary hands the stream over.
class Rebalancer {
 public:
  Rebalancer(Runtime& runtime, AdmittedStreams& table, RelayAllocations& allocations,
             StreamInstaller& installer, const Metrics& metrics);

  // Each round finishes the moves that are due and starts new ones.
  void run_round();
  // Returns false, and does nothing, unless the standby can serve the stream and has its face.
  [[nodiscard]] bool try_hand_over(AdmittedStream& stream);

 private:
  struct Move {
    StreamId stream{};
    std::uint32_t epoch = 0;
    std::uint32_t target_index = 0;  // Of the relay.
    TimePoint start_time;
  };

  struct HandOver {
    TimePoint time;
    ViewerLoad viewers;
  };

  struct Candidate {
    RelayAllocation* relay = nullptr;
    StreamLoad load;  // After the moves planned so far.
    std::size_t move_count = 0;

    [[nodiscard]] double get_utilization() const { return relay->get_utilization(load); }
    [[nodiscard]] bool can_accept_move() const;
    // True if the relay keeps its failover reserve with `stream` and the planned moves.
    [[nodiscard]] bool has_capacity(const AdmittedStream& stream) const;
  };
  using ZoneCandidates = std::map<std::string, std::vector<Candidate>>;
  using LoadChanges = absl::btree_map<std::uint32_t, StreamLoad>;  // By relay index.

  void start_moves();
  void evacuate_relay(const RelayAllocation& relay, LoadChanges& changes);
  void return_streams_to_zones(ZoneCandidates& zones, std::size_t max_move_count);
  void balance_zone(std::vector<Candidate>& candidates, std::size_t max_move_count);
  void start_move(AdmittedStream& stream, Candidate& target);
  void finish_moves();
  // True if `target` has said that it has workers, and room for the viewers of `stream`.
  [[nodiscard]] bool can_serve(const RelayAllocation& target, const AdmittedStream& stream) const;
  // Returns null if the stream has ended or moved, or the target is no longer its candidate or standby.
  [[nodiscard]] AdmittedStream* find_moving_stream(const Move& move);
  // Returns an active stream of `source` that `target` can become the standby of, or null.
  [[nodiscard]] AdmittedStream* select_stream(RelayAllocation& source, RelayAllocation& target);

  Runtime& runtime_;
  AdmittedStreams& table_;
  RelayAllocations& allocations_;
  StreamInstaller& installer_;
  std::deque<Move> moves_;  // Whose hand-over has not been requested yet.
  // By the index of the target, whose report may not include these viewers yet.
  absl::btree_multimap<std::uint32_t, HandOver> recent_hand_overs_;
  StreamId last_scanned_stream_{};
  prometheus::Counter& move_counter_;
};

}  // namespace privacy_relay::controller
