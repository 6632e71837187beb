#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "foundation/http/http_server.h"
#include "relay/audit/evidence.h"
#include "relay/audit/relay_history.h"

namespace privacy_relay::audit {

// The controller's part: it seals block hashes, names the relay that holds each relay's copy, and lists the
// relays for `privacy-relay audit`. It sees no record.
class SealService {
 public:
  SealService(Runtime& runtime, HttpServer& server, SealKey key, std::filesystem::path history_path,
              Duration max_lease_duration);

  [[nodiscard]] RelayHistory& get_history() { return history_; }
  void set_key(SealKey key) { key_ = std::move(key); }

 private:
  struct Contact {
    RelayAddress relay;
    TimePoint time;
  };

  [[nodiscard]] SealResponse handle_request(const SealRequest& request);
  void update_ring();

  Runtime& runtime_;
  SealKey key_;
  RelayHistory history_;
  std::map<std::string, Contact> contacts_;  // Of the running relays, by name.
  // The failure domain, name and address of each relay that is running, sorted.
  std::vector<std::array<std::string, 3>> ring_;
  PeriodicTimer ring_timer_;
};

}  // namespace privacy_relay::audit
