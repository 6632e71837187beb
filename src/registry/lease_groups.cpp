#include "registry/lease_groups.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "protocol/codec.h"
#include "protocol/lease_rules.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kMaxPeriod = 250ms;
constexpr int kMinPeriodsPerLease = 16;
// A responsive relay gets a new serial every four periods, and presents it within two more. No fence reaches
// a younger serial.
constexpr std::uint64_t kFenceLagPeriods = 6;
// The bits of a serial that count periods. The others count the controller's starts.
constexpr unsigned kPeriodBitCount = 40;
// The group is not changed while this many earlier ones await a fence.
constexpr std::size_t kMaxGroupCount = 16;
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20U;

// A write waits for the lag of the fence and for this, if a relay is cut off from the controllers only.
Duration get_group_lease(Duration lease) {
  return lease * 3 / 4;
}

}  // namespace

LeaseGroups::LeaseGroups(Runtime& runtime, store::Store& store, const RegistryOptions& options,
                         const Metrics& metrics)
    : runtime_(runtime),
      options_(options),
      period_(std::min(options.lease / kMinPeriodsPerLease, kMaxPeriod)),
      fence_counter_(metrics.add_counter("registry_fences_total", "Revocations of group leases.")),
      member_gauge_(metrics.add_gauge("registry_group_members", "Relays in the current lease group.")),
      group_gauge_(metrics.add_gauge("registry_groups", "Lease groups: the current one and unfenced ones.")),
      relays_(2 * kFenceLagPeriods),
      stored_groups_(
          runtime, store, options.controller_index, [this](const auto& record) { load_groups(record); },
          [this] { is_delegating_ = true; }),
      serial_timer_(runtime, period_, [this] { advance_serial(); }) {}

void LeaseGroups::load_groups(const wire::StoredLeaseGroups& record) {
  first_serial_ = (record.start_count() + 1) << kPeriodBitCount;
  serial_ = first_serial_;
  if (record.deployment_id() == options_.deployment_id) {
    earlier_group_lease_ = std::chrono::milliseconds(record.longest_group_lease_ms());
    earlier_delegation_ = std::chrono::milliseconds(record.longest_delegation_ms());
    for (const wire::StoredLeaseGroups::Group& group : record.groups()) {
      selected_members_.assign(group.members().begin(), group.members().end());
      history_.add_earlier_group(selected_members_, first_serial_);
    }
  }
  history_.start_group(selected_members_, first_serial_);
  update();
  store_groups();
}

void LeaseGroups::add_request(Connection& connection, const wire::LeaseRequest& request) {
  if (!request.endpoint().address().empty()) {
    relays_.add_connection(connection, request.endpoint());
    sent_fences_.erase(request.endpoint().address());
  }
  relays_.record_request(connection, serial_, runtime_.now() + options_.lease);
}

void LeaseGroups::add_delegation(wire::LeaseGrant& grant) const {
  if (!is_delegating_) {
    return;
  }
  wire::LeaseDelegation& delegation = *grant.mutable_delegation();
  delegation.set_controller_index(static_cast<std::uint32_t>(options_.controller_index));
  delegation.set_serial(serial_);
  delegation.set_duration_ms(to_wire_milliseconds(options_.max_outage));
  *delegation.mutable_members() = {get_members().begin(), get_members().end()};
}

void LeaseGroups::apply_fence_response(Connection& connection, const wire::GroupFenceResponse& response) {
  if (const std::string* address = relays_.find_address(connection)) {
    const Duration remaining = std::chrono::milliseconds(response.remaining_ms());
    history_.add_fence_response(*address, response.min_serial(),
                                runtime_.now() + remaining + remaining / kClockDriftDivisor);
  }
}

void LeaseGroups::request_fence(std::uint64_t serial) {
  if (!is_paused_ && serial >= min_serial_ && !is_fenced(serial) &&
      std::max(serial, first_serial_) + kFenceLagPeriods < serial_) {
    min_serial_ = serial + 1;
    fence_counter_.Increment();
  }
}

void LeaseGroups::update() {
  if (first_serial_ == 0) {
    return;
  }
  // A period is never shorter than period_, so the serials are a lower bound of the elapsed time.
  std::uint64_t min_unexpired_serial = 0;
  if (serial_ - first_serial_ > count_periods(earlier_delegation_)) {
    min_unexpired_serial = std::max(first_serial_, serial_ - count_periods(options_.max_outage));
  }
  history_.update(runtime_.now(), min_unexpired_serial);
  if (is_delegating_) {
    send_fences();
  }
}

std::uint64_t LeaseGroups::count_periods(Duration duration) const {
  return static_cast<std::uint64_t>(duration / period_) + 2;
}

void LeaseGroups::advance_serial() {
  relays_.remove_expired_leases(runtime_.now());
  if (!is_delegating_) {
    return;
  }
  ++serial_;
  select_group();
  // An earlier group is fenced at once, while enough of its members can still answer.
  for (const GroupHistory::Group& group : history_.get_groups()) {
    if (group.end_serial <= serial_) {
      request_fence(group.end_serial - 1);
    }
  }
  // A repeated fence gets a shorter wait if the relays have presented newer serials meanwhile.
  for (auto& [member, sent] : sent_fences_) {
    sent.min_serial = history_.get_fenced_serial(member);
  }
  update();
  member_gauge_.Set(static_cast<double>(get_members().size()));
  group_gauge_.Set(static_cast<double>(history_.get_groups().size()));
}

void LeaseGroups::select_group() {
  GroupMembers members = select_group_members(relays_.list_responsive_relays(serial_));
  // Relays reconnect to a restarted controller at different times, and the first ones must not form the
  // group. A controller that hears no relay may be the one that is cut off.
  if (serial_ <= first_serial_ + kFenceLagPeriods || members.empty() ||
      history_.get_groups().size() >= kMaxGroupCount) {
    members = get_members();
  }
  if (members != get_members() && members == selected_members_ && stored_groups_.is_stored()) {
    spdlog::info("the lease group is now [{}]", fmt::join(members, ", "));
    history_.start_group(members, serial_);
    sent_fences_.clear();
  }
  selected_members_ = std::move(members);
  store_groups();
}

void LeaseGroups::store_groups() {
  const bool has_earlier_leases = !is_fenced(first_serial_ - 1);
  wire::StoredLeaseGroups record;
  record.set_start_count(first_serial_ >> kPeriodBitCount);
  record.set_longest_group_lease_ms(to_wire_milliseconds(get_longest_group_lease()));
  record.set_longest_delegation_ms(to_wire_milliseconds(
      std::max(options_.max_outage, has_earlier_leases ? earlier_delegation_ : Duration())));
  record.set_deployment_id(options_.deployment_id);
  // The next process continues with the last group. Equal groups are stored once, so that a controller that
  // restarts repeatedly does not grow the record.
  std::set<GroupMembers> earlier_groups;
  for (const GroupHistory::Group& group : history_.get_groups()) {
    if (group.members != selected_members_ && earlier_groups.insert(group.members).second) {
      *record.add_groups()->mutable_members() = {group.members.begin(), group.members.end()};
    }
  }
  *record.add_groups()->mutable_members() = {selected_members_.begin(), selected_members_.end()};
  stored_groups_.set_record(record);
}

Duration LeaseGroups::get_longest_group_lease() const {
  return std::max(get_group_lease(options_.lease),
                  is_fenced(first_serial_ - 1) ? Duration() : earlier_group_lease_);
}

void LeaseGroups::send_fences() {
  std::erase_if(sent_fences_, [this](const auto& entry) { return !history_.is_member(entry.first); });
  for (const GroupHistory::Group& group : history_.get_groups()) {
    for (const std::string& member : group.members) {
      send_fence(member);
    }
  }
}

void LeaseGroups::send_fence(const std::string& member) {
  Connection* connection = relays_.find_connection(member);
  if (connection == nullptr || connection->get_queued_bytes() > kMaxQueuedBytes) {
    return;
  }
  const auto [entry, is_first] = sent_fences_.try_emplace(member);
  SentFence& sent = entry->second;
  const bool needs_relay_list =
      sent.relay_list_version != relays_.get_version() && std::ranges::binary_search(get_members(), member);
  // When a partition heals, the other relays get time to reconnect before a member refuses their serials.
  const std::uint64_t min_serial =
      relays_.count_responsive_periods(member, serial_) >= kFenceLagPeriods ? min_serial_ : 0;
  if (!is_first && sent.min_serial >= min_serial && !needs_relay_list) {
    return;
  }
  sent = {.min_serial = min_serial, .relay_list_version = relays_.get_version()};
  wire::GroupFence fence;
  fence.set_controller_index(static_cast<std::uint32_t>(options_.controller_index));
  fence.set_min_serial(min_serial);
  fence.set_serial(serial_);
  fence.set_group_lease_ms(to_wire_milliseconds(get_group_lease(options_.lease)));
  fence.set_longest_group_lease_ms(to_wire_milliseconds(get_longest_group_lease()));
  if (needs_relay_list) {
    const std::vector<std::string> addresses = relays_.list_leased_addresses();
    *fence.mutable_relay_addresses() = {addresses.begin(), addresses.end()};
  }
  send_proto(*connection, MessageType::kGroupFence, fence);
}

}  // namespace privacy_relay::registry
