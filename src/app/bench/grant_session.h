#pragma once

#include "app/bench/load_context.h"
#include "app/bench/load_plan.h"

namespace privacy_relay::bench {

// Requests a grant as a publisher does, and never opens it. That loads the controllers and the store like the
// start of a stream, and spares the generator and the relays two of its three TLS handshakes.
class GrantSession {
 public:
  GrantSession(LoadContext& context, const StreamGroup& group, const PlannedSession& session);

  [[nodiscard]] bool is_finished() const { return !request_; }

 private:
  ControllerSession controllers_;
  std::unique_ptr<PlacementRequest> request_;
};

}  // namespace privacy_relay::bench
