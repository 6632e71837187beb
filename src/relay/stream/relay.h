#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "foundation/base/metrics.h"
#include "foundation/config/config.h"
#include "foundation/security/authorizer.h"
#include "protocol/common.pb.h"
#include "relay/dispatch/dispatcher.h"
#include "relay/registry_client/face_directory.h"

namespace privacy_relay::audit {
class Sink;
}

namespace privacy_relay::relay {

struct RelayOptions {
  wire::RelayEndpoint endpoint;  // What clients and controllers see.
  std::string listen_address;
  std::string http_address;
  std::vector<std::string> controller_addresses;
  VerifierKind verifier = VerifierKind::kChecker;
  MaskingPolicy masking_policy = MaskingPolicy::kCreatorOnly;
  RelayConfig config;
  std::filesystem::path state_directory;  // For stream ends. Empty keeps them only in memory.
  std::string file_name;  // Unique among the relays that share state_directory, and the same after a restart.
  std::shared_ptr<directory::RelayStateFile> state_file;
  audit::Sink* audit_sink = nullptr;  // Optional; must outlive the relay.
  std::size_t max_connection_count =
      SIZE_MAX;  // Of authenticated clients. The runtime evicts those beyond it.
  CellId cell{};
};

// Creates the parts of a relay that talk to workers and to the registry.
struct RelayBackend {
  std::function<std::unique_ptr<dispatch::Dispatcher>(ControllerLinks&, RelayLinks&)> create_dispatcher;
  std::function<std::unique_ptr<directory::FaceDirectory>(ControllerLinks&, RelayLinks&)>
      create_face_directory;
};

// One event loop's relay: accepts publishers and subscribers, and emits verified or black frames in order.
class Relay {
 public:
  // Listens and connects to the controllers. `authorizer` must outlive the relay.
  Relay(Runtime& runtime, const RelayOptions& options,
        std::vector<std::unique_ptr<verify::Verifier>> verifiers, const Authorizer& authorizer,
        const Metrics& metrics);
  Relay(Runtime& runtime, const RelayOptions& options, const RelayBackend& backend,
        const Authorizer& authorizer, const Metrics& metrics);
  ~Relay();

  // True if the relay has a lease, can dispatch and is not draining.
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] bool has_drain_override() const;
  // Moves every stream to another relay. `on_drained` runs once, when no client depends on this relay any
  // more or after a timeout. It must not destroy the relay.
  void start_drain(std::function<void()> on_drained);

 private:
  class Server;

  std::unique_ptr<Server> server_;
};

}  // namespace privacy_relay::relay
