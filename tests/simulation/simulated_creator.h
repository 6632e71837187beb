// A creator who goes live repeatedly and changes the registered face at random times.
#pragma once

#include <list>
#include <memory>

#include "simulation/checked_stream.h"
#include "simulation/simulated_face_client.h"

namespace privacy_relay::simulation {

class SimulatedCreator {
 public:
  SimulatedCreator(ClientContext& context, SimulatedFaceClient& faces, std::uint64_t seed,
                   std::uint32_t index, const bench::StreamGroup& group);

  // While enabled, a stream that has ended, crashed or been refused is followed by another.
  void set_publishing(bool is_enabled);
  // Does nothing while a write is unacknowledged.
  void write_face();
  // Checks that the registry holds the last acknowledged write. Requires is_idle().
  void check_registration();

  [[nodiscard]] bool is_live() const { return !streams_.empty() && streams_.back().is_live(); }
  // True if the newest stream is admitted, but lacks recent output or has had a blank frame since `time`.
  [[nodiscard]] bool is_impaired_since(TimePoint time) const {
    return !streams_.empty() && streams_.back().is_admitted() && !streams_.back().is_visible_since(time);
  }
  // True if no write or read is in progress, and no stream except those whose publisher crashed.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool has_registry_call() const { return has_registry_call_; }
  [[nodiscard]] bool has_streams() const { return !streams_.empty(); }
  [[nodiscard]] std::string format_state() const;
  [[nodiscard]] CreatorEnvironment& get_environment() { return environment_; }

 private:
  void update_streams();
  void end_stream_randomly();

  ClientContext& context_;
  SimulatedFaceClient& faces_;
  CreatorEnvironment environment_;
  std::list<CheckedStream> streams_;  // The newest is last.
  bool is_publishing_ = false;
  bool has_registry_call_ = false;
  std::unique_ptr<Timer> update_timer_;
};

}  // namespace privacy_relay::simulation
