#include "relay/audit/relay_history.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "foundation/base/read_file.h"
#include "foundation/base/types.h"
#include "foundation/base/write_file.h"
#include "relay/audit/evidence.h"

namespace privacy_relay::audit {
namespace {

constexpr std::size_t kMaxRelayCount = 20'000;
constexpr std::size_t kMaxFileBytes = std::size_t{32} << 20U;
// For the times of the last contacts. Other changes are saved at once.
constexpr std::uint64_t kSavePeriodNanoseconds = std::chrono::hours(1) / 1ns;
// A connection is recorded at most this long after its start.
constexpr std::uint64_t kMaxContactDelayNanoseconds = 1s / 1ns;
// A relay asks one of at most 9 controllers every 2 s, in turn.
constexpr std::uint64_t kMaxRequestPeriodNanoseconds = 20s / 1ns;
constexpr int kMaxDowntimeCount = 32;
constexpr int kMaxOverlapCount = 32;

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

// At the limit it merges the two oldest, because a forgotten one would confirm its period.
void add_overlap(RelayAddress& relay, std::uint64_t first_time, std::uint64_t last_time) {
  if (first_time >= last_time) {
    return;
  }
  auto& overlaps = *relay.mutable_overlaps();
  if (overlaps.empty() || overlaps.rbegin()->last_unix_nanoseconds() < first_time) {
    overlaps.Add()->set_first_unix_nanoseconds(first_time);
  }
  Interval& overlap = *overlaps.rbegin();
  overlap.set_first_unix_nanoseconds(std::min(overlap.first_unix_nanoseconds(), first_time));
  overlap.set_last_unix_nanoseconds(std::max(overlap.last_unix_nanoseconds(), last_time));
  if (overlaps.size() > kMaxOverlapCount) {
    overlaps[1].set_first_unix_nanoseconds(overlaps[0].first_unix_nanoseconds());
    overlaps.DeleteSubrange(0, 1);
  }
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

void RelayHistory::set_earlier_leases_ended(std::uint64_t unix_nanoseconds) {
  if (start_time_ == kUnboundedTime) {
    start_time_ = unix_nanoseconds;
    next_save_time_ = 0;
  }
}

void RelayHistory::record_request(const RelayAddress& request) {
  RelayAddress relay = request;
  relay.clear_overlaps();
  if (const auto known = relays_.find(request.name()); known != relays_.end()) {
    *relay.mutable_overlaps() = known->second.overlaps();
    const RelayAddress& previous = known->second.last_request();
    if (previous.disk_id() != request.disk_id()) {
      next_save_time_ = 0;
    }
    // A relay of c7dc7ce reports neither its disk nor its stop, so it may still run elsewhere.
    if (previous.disk_id() != request.disk_id() && known->second.has_last_request()) {
      add_overlap(relay, std::max(previous.start_unix_nanoseconds(), request.start_unix_nanoseconds()),
                  get_downtime_start(previous) + (previous.has_stopped() ? 0 : kMaxRequestPeriodNanoseconds));
    }
  }
  RelayAddress& last_request = *relay.mutable_last_request();
  last_request.Clear();
  last_request.set_disk_id(request.disk_id());
  last_request.set_start_unix_nanoseconds(request.start_unix_nanoseconds());
  last_request.set_contact_unix_nanoseconds(read_unix_nanoseconds());
  last_request.set_has_stopped(request.has_stopped());
  last_request.set_stop_unix_nanoseconds(request.stop_unix_nanoseconds());
  last_request.set_max_lease_nanoseconds(max_lease_nanoseconds_);
  record_contact(std::move(relay));
}

void RelayHistory::record_contact(RelayAddress relay) {
  relay.set_contact_unix_nanoseconds(read_unix_nanoseconds());
  const auto [entry, is_new] = relays_.try_emplace(relay.name());
  RelayAddress& known = entry->second;
  *relay.mutable_downtimes() = known.downtimes();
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
  return std::max(relay.contact_unix_nanoseconds(), process_start_time_) +
         std::max(relay.max_lease_nanoseconds(), max_lease_nanoseconds_);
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
    add_downtime(*list.add_relays() = relay, get_downtime_start(relay), kUnboundedTime);
  }
  return list;
}

}  // namespace privacy_relay::audit
