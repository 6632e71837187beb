#include "foundation/net/resolver.h"

#include <system_error>
#include <thread>

#include "foundation/net/event_loop.h"

namespace privacy_relay {
namespace {

constexpr std::size_t kMaxThreadCount = 16;
// getaddrinfo() does not report a record's time to live.
constexpr Duration kRefreshInterval = 1s;
// Names of nodes that have left the cluster are forgotten when there are this many.
constexpr std::size_t kMaxKnownNameCount = 65'536;

}  // namespace

std::shared_ptr<Resolver::Callback> Resolver::resolve(const HostPort& address, Callback callback) {
  if (const auto numeric_address = parse_numeric_address(address)) {
    callback({.addresses = {*numeric_address}});
    return nullptr;
  }
  const std::string key = format_address(address);
  if (const auto known = known_names_.find(key); known != known_names_.end()) {
    if (read_boot_clock() - known->second.lookup_time >= kRefreshInterval) {
      lookups_[key].address = address;
      start_lookups();
    }
    callback({.addresses = known->second.addresses});
    return nullptr;
  }
  auto request = std::make_shared<Callback>(std::move(callback));
  Lookup& lookup = lookups_[key];
  lookup.address = address;
  std::erase_if(lookup.callbacks, [](const auto& entry) { return entry.expired(); });
  lookup.callbacks.push_back(request);
  start_lookups();
  return request;
}

void Resolver::start_lookups() {
  for (auto& entry : lookups_) {
    if (running_count_ == kMaxThreadCount) {
      return;
    }
    if (entry.second.is_running) {
      continue;
    }
    // Detached, because getaddrinfo() cannot be interrupted. The thread shares only the mailbox.
    const auto run_lookup = [this, mailbox = mailbox_, look_up = lookup_function_, key = entry.first,
                             address = entry.second.address] {
      Result result;
      try {
        result.addresses = look_up(address);
      } catch (const std::runtime_error& error) {
        result.error = error.what();
      }
      mailbox->post([this, key, result] { finish_lookup(key, result); });
    };
    try {
      std::thread(run_lookup).detach();
    } catch (const std::system_error& error) {
      const Result result{.error = "cannot start a thread to resolve " + entry.first + ": " + error.what()};
      mailbox_->post([this, key = entry.first, result] { finish_lookup(key, result); });
    }
    entry.second.is_running = true;
    ++running_count_;
  }
}

void Resolver::finish_lookup(const std::string& key, const Result& result) {
  --running_count_;
  const auto node = lookups_.extract(key);
  if (result.error.empty()) {
    if (known_names_.size() >= kMaxKnownNameCount) {
      known_names_.clear();
    }
    known_names_[key] = {result.addresses, read_boot_clock()};
  } else if (const auto known = known_names_.find(key); known != known_names_.end()) {
    known->second.lookup_time = read_boot_clock();
  }
  for (const auto& entry : node.mapped().callbacks) {
    if (const auto callback = entry.lock()) {
      (*callback)(result);
    }
  }
  start_lookups();
}

}  // namespace privacy_relay
