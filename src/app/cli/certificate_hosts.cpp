#include "app/cli/certificate_hosts.h"

#include <fmt/format.h>

#include "foundation/base/address.h"

namespace privacy_relay {

// etcd, browsers and curl check host names and no role, so a certificate names only the hosts of its role.
HostsByRole collect_hosts(const Config& config, const std::vector<std::string>& host_flags) {
  HostsByRole hosts;
  const auto add_host = [&hosts](Role role, const std::string& host) {
    if (std::find(hosts[role].begin(), hosts[role].end(), host) == hosts[role].end()) {
      hosts[role].push_back(host);
    }
  };
  for (const ControllerAddresses& controller : config.controllers) {
    for (const std::string& address : {controller.address, controller.http_address}) {
      add_host(Role::kController, parse_address(address).host);
    }
  }
  for (const StoreAddresses& store : config.stores) {
    for (const std::string& address : {store.client_address, store.peer_address, store.http_address}) {
      add_host(Role::kStore, parse_address(address).host);
    }
  }
  for (const std::string& address : config.enroller_addresses) {
    add_host(Role::kEnroller, parse_address(address).host);
  }
  for (const std::string& entry : host_flags) {
    const std::size_t separator = entry.find('=');
    if (separator == std::string::npos) {
      add_host(Role::kRelay, entry);
      add_host(Role::kWorker, entry);
      add_host(Role::kGateway, entry);
    } else if (const Role role = parse_role(entry.substr(0, separator)).value_or(Role::kClient);
               role != Role::kClient) {
      add_host(role, entry.substr(separator + 1));
    } else {
      throw std::invalid_argument(fmt::format(
          "--host {:?}: the role must be relay, worker, gateway, enroller, controller, store or admin",
          entry));
    }
  }
  return hosts;
}

}  // namespace privacy_relay
