#pragma once

#include <list>
#include <memory>
#include <vector>

#include "app/bench/grant_session.h"
#include "app/bench/stream_session.h"
#include "app/bench/write_load.h"

namespace privacy_relay::bench {

// Runs one shard of a LoadPlan: publishers, egress, viewers and registry writes. It uses only the Runtime and
// `faces`, so it also runs in the simulator. Before options.start_time, each creator index below
// plan.get_creator_count() must be registered with get_initial_reference().
class Load {
 public:
  Load(Runtime& runtime, const Scenario& scenario, const LoadPlan& plan, LoadOptions options, FaceApi& faces);

  // True once every stream has ended and the writes are read back. The statistics are then complete.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] const LoadStatistics& get_statistics() const { return context_.statistics; }

 private:
  struct SessionStart {
    const PlannedStream* stream;
    const PlannedSession* session;
  };
  struct ActiveSession {
    const PlannedStream* stream;
    std::unique_ptr<StreamSession> session;
  };

  void start_due_sessions();
  void remove_finished_sessions();

  LoadContext context_;
  const LoadPlan& plan_;
  Subscriber egress_;
  std::vector<SessionStart> pending_starts_;  // The earliest is last.
  std::vector<bool> is_refused_;              // By stream index. A refused stream is not replaced.
  std::list<ActiveSession> sessions_;
  std::list<GrantSession> grant_sessions_;
  WriteLoad writes_;
  std::unique_ptr<Timer> start_timer_;
  PeriodicTimer cleanup_timer_;
};

[[nodiscard]] inline std::string get_initial_reference(const Scenario& scenario,
                                                       std::uint32_t creator_index) {
  return CreatorHistory(scenario.seed, get_creator_id(creator_index)).get_reference(0);
}

}  // namespace privacy_relay::bench
