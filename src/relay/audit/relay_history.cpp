#include "relay/audit/relay_history.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "foundation/base/read_file.h"
#include "foundation/base/types.h"
#include "foundation/base/write_file.h"
#include "relay/audit/evidence.h"
#include "relay/audit/name_holders.h"

namespace privacy_relay::audit {
namespace {

constexpr std::size_t kMaxRelayCount = 20'000;
constexpr std::size_t kMaxFileBytes = std::size_t{32} << 20U;
// For the times of the last contacts. Other changes are saved at once.
constexpr std::uint64_t kSavePeriodNanoseconds = std::chrono::hours(1) / 1ns;
// A connection is recorded at most this long after its start.
constexpr std::uint64_t kMaxContactDelayNanoseconds = 1s / 1ns;
constexpr int kMaxDowntimeCount = 32;

void add_downtime(RelayAddress& relay, std::uint64_t first_time, std::uint64_t last_time) {
  if (first_time >= last_time) {
    return;
  }
  if (relay.downtimes_size() >= kMaxDowntimeCount) {
    relay.mutable_downtimes()->DeleteSubrange(0, 1);
  }
  Interval& interval = *relay.add_downtimes();
  interval.set_first_unix_nanoseconds(first_time);
  interval.set_last_unix_nanoseconds(last_time);
}

NameHolder create_holder(std::uint64_t disk_id, std::uint64_t first_time, std::uint64_t last_time) {
  NameHolder holder;
  holder.set_disk_id(disk_id);
  holder.set_first_unix_nanoseconds(first_time);
  holder.set_last_unix_nanoseconds(last_time);
  return holder;
}

}  // namespace

RelayHistory::RelayHistory(std::filesystem::path path, std::chrono::nanoseconds max_lease_duration)
    : path_(std::move(path)),
      start_time_(kUnboundedTime),
      process_start_time_(read_unix_nanoseconds()),
      max_lease_nanoseconds_(max_lease_duration.count()) {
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
    for (RelayAddress& relay : *list.mutable_relays()) {
      // An open downtime assumes that there is no further contact. get_stored_list() derives it again.
      auto& downtimes = *relay.mutable_downtimes();
      downtimes.erase(std::remove_if(downtimes.begin(), downtimes.end(),
                                     [](const Interval& downtime) {
                                       return downtime.last_unix_nanoseconds() == kUnboundedTime;
                                     }),
                      downtimes.end());
      restore_holders(relays_[relay.name()] = relay);
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("the relay history in {} is ignored: {}", path_.string(), error.what());
  }
}

void RelayHistory::restore_holders(RelayAddress& relay) const {
  if (const RelayAddress& request = relay.last_request(); relay.has_last_request()) {
    record_holder(relay, create_holder(request.disk_id(), request.start_unix_nanoseconds(), 0));
    if (request.has_stopped()) {
      stop_holder(relay, request.disk_id(), request.stop_unix_nanoseconds());
    }
    relay.clear_last_request();
  }
  // The file may lack the last contacts with an earlier process of this controller.
  for (NameHolder& holder : *relay.mutable_holders()) {
    if (!holder.is_closed()) {
      holder.set_last_unix_nanoseconds(
          std::max(holder.last_unix_nanoseconds(), get_lease_end(relay, process_start_time_)));
    }
  }
}

RelayHistory::~RelayHistory() {
  if (write_.valid()) {
    write_.wait();
  }
  save_changes();
}

void RelayHistory::set_earlier_leases_ended(std::uint64_t unix_nanoseconds) {
  if (start_time_ == kUnboundedTime) {
    start_time_ = unix_nanoseconds;
    next_save_time_ = 0;
  }
}

void RelayHistory::record_request(const RelayAddress& request) {
  record_contact(request);
  RelayAddress& relay = relays_.at(request.name());
  add_holder(relay, create_holder(request.disk_id(), request.start_unix_nanoseconds(), 0));
  if (request.has_stopped()) {
    stop_holder(relay, request.disk_id(), request.stop_unix_nanoseconds());
  }
}

void RelayHistory::record_lease_request(const std::string& name, std::uint64_t disk_id,
                                        const std::string& lease_identity) {
  if (!relays_.contains(name)) {
    record_connection(name, false);
  }
  NameHolder holder = create_holder(disk_id, read_unix_nanoseconds(), 0);
  holder.set_lease_identity(lease_identity);
  add_holder(relays_.at(name), std::move(holder));
}

void RelayHistory::add_holder(RelayAddress& relay, NameHolder holder) {
  holder.set_last_unix_nanoseconds(get_lease_end(relay, read_unix_nanoseconds()));
  if (record_holder(relay, std::move(holder))) {
    next_save_time_ = 0;
  }
}

void RelayHistory::record_contact(RelayAddress relay) {
  relay.set_contact_unix_nanoseconds(read_unix_nanoseconds());
  const auto [entry, is_new] = relays_.try_emplace(relay.name());
  RelayAddress& known = entry->second;
  *relay.mutable_downtimes() = known.downtimes();
  relay.mutable_overlaps()->Swap(known.mutable_overlaps());
  relay.mutable_holders()->Swap(known.mutable_holders());
  relay.set_max_lease_nanoseconds(std::max(known.max_lease_nanoseconds(), max_lease_nanoseconds_));
  if (!is_new) {
    if (!known.has_stopped()) {
      add_downtime(relay, get_downtime_start(known),
                   std::max(relay.start_unix_nanoseconds(),
                            relay.contact_unix_nanoseconds() - kMaxContactDelayNanoseconds));
    } else {
      // Only the request of a new process has a start after the stop.
      add_downtime(relay, get_downtime_start(known), relay.start_unix_nanoseconds());
    }
    relay.set_start_unix_nanoseconds(
        std::min(relay.start_unix_nanoseconds(), known.start_unix_nanoseconds()));
  }
  if (is_new || relay.http_address() != known.http_address() || relay.has_stopped() != known.has_stopped() ||
      relay.downtimes_size() != known.downtimes_size()) {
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

void RelayHistory::record_connection(const std::string& name, bool is_ready) {
  RelayAddress relay;
  relay.set_name(name);
  relay.set_start_unix_nanoseconds(read_unix_nanoseconds());
  const auto known = relays_.find(name);
  relay = known == relays_.end() ? relay : known->second;
  // The stopped process may still be connected, but a ready one is new, and may have no audit log.
  relay.set_has_stopped(relay.has_stopped() && !is_ready);
  record_contact(std::move(relay));
}

std::uint64_t RelayHistory::get_downtime_start(const RelayAddress& relay) const {
  if (relay.has_stopped()) {
    return relay.stop_unix_nanoseconds() > 0 ? relay.stop_unix_nanoseconds()
                                             : relay.contact_unix_nanoseconds();
  }
  // The file may lack the last contacts with an earlier process of this controller.
  return get_lease_end(relay, std::max(relay.contact_unix_nanoseconds(), process_start_time_));
}

std::uint64_t RelayHistory::get_lease_end(const RelayAddress& relay, std::uint64_t contact_time) const {
  return contact_time + std::max(relay.max_lease_nanoseconds(), max_lease_nanoseconds_);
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
    const std::uint64_t now = read_unix_nanoseconds();
    for (auto& [name, relay] : relays_) {
      next_save_time_ = close_expired_holders(relay, now) ? 0 : next_save_time_;
    }
    if (now >= next_save_time_) {
      next_save_time_ = now + kSavePeriodNanoseconds;
      write_ =
          std::async(std::launch::async, [path = path_, content = get_stored_list().SerializeAsString()] {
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
  RelayList list = get_stored_list();
  for (RelayAddress& relay : *list.mutable_relays()) {
    append_overlaps(relay);
    relay.clear_holders();
  }
  return list;
}

RelayList RelayHistory::get_stored_list() const {
  RelayList list;
  list.set_start_unix_nanoseconds(start_time_);
  for (const auto& [name, relay] : relays_) {
    add_downtime(*list.add_relays() = relay, get_downtime_start(relay), kUnboundedTime);
  }
  return list;
}

}  // namespace privacy_relay::audit
