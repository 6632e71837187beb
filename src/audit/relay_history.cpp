#include "audit/relay_history.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "audit/evidence.h"
#include "base/read_file.h"
#include "base/types.h"
#include "base/write_file.h"

namespace privacy_relay::audit {
namespace {

constexpr std::size_t kMaxRelayCount = 20'000;
constexpr std::size_t kMaxFileBytes = std::size_t{32} << 20U;
// For the times of the last contacts. Other changes are saved at once.
constexpr std::uint64_t kSavePeriodNanoseconds = std::chrono::hours(1) / 1ns;

}  // namespace

RelayHistory::RelayHistory(std::filesystem::path path)
    : path_(std::move(path)), start_time_(read_unix_nanoseconds()) {
  try {
    if (!std::filesystem::exists(path_)) {
      return;
    }
    // The start time is serialized last, so a truncated file does not have it.
    RelayList list;
    if (!list.ParseFromString(read_file(path_, kMaxFileBytes)) || list.start_unix_nanoseconds() == 0) {
      throw std::runtime_error("it does not hold a RelayList message");
    }
    start_time_ = list.start_unix_nanoseconds();
    for (const RelayAddress& relay : list.relays()) {
      relays_[relay.name()] = relay;
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("the relay history in {} is ignored: {}", path_.string(), error.what());
  }
}

RelayHistory::~RelayHistory() {
  if (write_.valid()) {
    write_.wait();
  }
  save_changes();
}

void RelayHistory::record_contact(RelayAddress relay) {
  relay.set_contact_unix_nanoseconds(read_unix_nanoseconds());
  const auto [entry, is_new] = relays_.try_emplace(relay.name());
  RelayAddress& known = entry->second;
  if (!is_new) {
    relay.set_start_unix_nanoseconds(
        std::min(relay.start_unix_nanoseconds(), known.start_unix_nanoseconds()));
  }
  if (is_new || relay.http_address() != known.http_address() || relay.has_stopped() != known.has_stopped()) {
    next_save_time_ = 0;
  }
  known = std::move(relay);
  if (relays_.size() > kMaxRelayCount) {
    const auto oldest = std::ranges::min_element(
        relays_, {}, [](const auto& other) { return other.second.contact_unix_nanoseconds(); });
    start_time_ = std::max(start_time_, oldest->second.contact_unix_nanoseconds());
    relays_.erase(oldest);
  }
}

void RelayHistory::record_connection(const std::string& name) {
  RelayAddress relay;
  relay.set_name(name);
  relay.set_start_unix_nanoseconds(read_unix_nanoseconds());
  const auto known = relays_.find(name);
  record_contact(known == relays_.end() ? relay : known->second);
}

void RelayHistory::save_changes() {
  if (write_.valid() && write_.wait_for(0s) != std::future_status::ready) {
    return;
  }
  try {
    if (write_.valid()) {
      write_.get();
      has_write_failed_ = false;
    }
    if (const std::uint64_t now = read_unix_nanoseconds(); now >= next_save_time_) {
      next_save_time_ = now + kSavePeriodNanoseconds;
      write_ = std::async(std::launch::async, [path = path_, content = get_list().SerializeAsString()] {
        std::filesystem::create_directories(path.parent_path());
        write_private_file(path, content);
      });
    }
  } catch (const std::system_error& error) {
    next_save_time_ = 0;
    if (!std::exchange(has_write_failed_, true)) {
      spdlog::error("cannot save the relay history for `audit`: {}", error.what());
    }
  }
}

RelayList RelayHistory::get_list() const {
  RelayList list;
  list.set_start_unix_nanoseconds(start_time_);
  for (const auto& [name, relay] : relays_) {
    *list.add_relays() = relay;
  }
  return list;
}

}  // namespace privacy_relay::audit
