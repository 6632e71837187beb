#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "foundation/net/mailbox.h"
#include "foundation/net/socket.h"

namespace privacy_relay {

// Resolves host names with getaddrinfo() on background threads. A name that has resolved before is answered
// at once with its last addresses while they are refreshed, so a DNS outage affects only new names.
class Resolver {
 public:
  // Has either addresses or an error.
  struct Result {
    std::vector<SocketAddress> addresses;
    std::string error;
  };
  using Callback = std::function<void(const Result&)>;
  // Blocks, and throws std::runtime_error on failure.
  using LookupFunction = std::function<std::vector<SocketAddress>(const HostPort&)>;

  // Callbacks run as tasks of `mailbox`, whose tasks must not run after the resolver is destroyed.
  explicit Resolver(std::shared_ptr<Mailbox> mailbox) : mailbox_(std::move(mailbox)) {}

  // Invokes `callback` before it returns if the host is an IP address or a known name. Otherwise destroying
  // the returned object cancels the callback.
  [[nodiscard]] std::shared_ptr<Callback> resolve(const HostPort& address, Callback callback);
  // For tests, which must not depend on the host's DNS.
  void set_lookup_function(LookupFunction function) { lookup_function_ = std::move(function); }

 private:
  struct Lookup {
    HostPort address;
    std::vector<std::weak_ptr<Callback>> callbacks;
    bool is_running = false;
  };
  struct KnownName {
    std::vector<SocketAddress> addresses;
    TimePoint lookup_time;
  };

  void start_lookups();
  void finish_lookup(const std::string& key, const Result& result);

  std::shared_ptr<Mailbox> mailbox_;
  LookupFunction lookup_function_ = resolve_addresses;
  // The keys of both are "host:port".
  std::map<std::string, Lookup> lookups_;
  std::map<std::string, KnownName> known_names_;
  std::size_t running_count_ = 0;
};

}  // namespace privacy_relay
