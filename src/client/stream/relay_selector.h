#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/stream/standby_connection.h"
#include "protocol/common.pb.h"
#include "protocol/runtime.h"

namespace privacy_relay {

enum class CurrentRelayState : std::uint8_t { kLost, kSilent, kResponsive };

// The first phase of a move: connects to candidate relays and pings them until one can take the stream.
// It changes nothing on any relay, so destroying it abandons the move. The standby then gets its
// connection back.
class RelaySelector {
 public:
  // on_selected and on_progress may destroy the selector.
  struct Callbacks {
    std::function<void(wire::RelayEndpoint, std::unique_ptr<Connection>)> on_selected;
    std::function<void()> on_progress;
    // The first failure of a connection to each candidate.
    std::function<void(const std::string& address, const std::string& cause)> on_unreachable;
  };

  RelaySelector(Runtime& runtime, StreamId stream, StandbyConnection& standby, Callbacks callbacks);
  ~RelaySelector();

  // `candidates` is in order of preference: each is tried once those before it have failed or are slow.
  // Connections to candidates of an earlier call are kept.
  void set_candidates(const std::vector<wire::RelayEndpoint>& candidates, CurrentRelayState current_state);
  // True if there are candidates, and the last attempt on each has failed. They are still retried.
  [[nodiscard]] bool have_all_failed() const;
  // The addresses whose last connection has failed, and that have not answered since.
  [[nodiscard]] std::vector<std::string> list_unreachable_candidates() const;
  // Lists each candidate with the outcome of its last attempt, for an error message.
  [[nodiscard]] std::string describe_candidates() const;

 private:
  class Probe;

  void start_next_probe();

  Runtime& runtime_;
  StreamId stream_;
  StandbyConnection& standby_;
  Callbacks callbacks_;
  CurrentRelayState current_state_ = CurrentRelayState::kLost;
  std::vector<std::unique_ptr<Probe>> probes_;
};

}  // namespace privacy_relay
