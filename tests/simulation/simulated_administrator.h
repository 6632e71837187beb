// Forces one creator at a time to black. The creator's streams check that no later frame is visible.
#pragma once

#include <memory>

#include "client/api/direct_override_sender.h"
#include "simulation/checked_stream.h"

namespace privacy_relay::simulation {

class SimulatedAdministrator {
 public:
  explicit SimulatedAdministrator(SimulatedCluster& cluster);

  // Repeats the request on the controllers until one acknowledges it. Requires is_idle().
  void force_black(CreatorEnvironment& creator);
  // Sends it to the relays instead, and repeats the command after each timeout.
  void force_black_at_relays(CreatorEnvironment& creator);
  // Does nothing unless is_forced().
  void undo_override();

  [[nodiscard]] SimulatedRuntime& get_host() { return host_; }
  // Names what the direct override waits for.
  [[nodiscard]] std::string describe_failures() const {
    return direct_sender_ ? direct_sender_->describe_failures() : "";
  }
  [[nodiscard]] bool is_idle() const { return creator_ == nullptr; }
  [[nodiscard]] bool is_forced() const { return creator_ != nullptr && creator_->forced_time.has_value(); }

 private:
  void poll_request();
  void send_direct_override();
  void send_change();
  void finish_change();

  SimulatedCluster& cluster_;
  SimulatedRuntime& host_;
  CreatorEnvironment* creator_ = nullptr;
  bool is_undoing_ = false;
  std::uint64_t change_index_ = 0;  // Identifies the change that an attempt belongs to.
  std::unique_ptr<DirectOverrideSender> direct_sender_;
  TimePoint direct_deadline_;
  PeriodicTimer poll_timer_;
};

}  // namespace privacy_relay::simulation
