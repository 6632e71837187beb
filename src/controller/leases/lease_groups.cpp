#include "controller/leases/lease_groups.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "protocol/codec.h"
#include "protocol/lease_rules.h"
#include "protocol/relay_identity.h"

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
// The store is written this often while a lost group's delegations expire.
constexpr int kExpiryStepCount = 32;
constexpr std::uint64_t kPeriodsPerStoreRead = 4;
// A controller that has missed an earlier departure waits for that relay as if it had crashed.
constexpr std::size_t kMaxDepartedRelayCount = 1024;
constexpr std::size_t kMaxQueuedBytes = std::size_t{1} << 20U;

// A write waits for the lag of the fence and for this, if a relay is cut off from the controllers only.
Duration get_group_lease(Duration lease) {
  return lease * 3 / 4;
}

}  // namespace

LeaseGroups::LeaseGroups(Runtime& runtime, store::Store& store, const RegistryOptions& options,
                         const DirectOverrides& direct_overrides, OverrideCallback on_overrides_loaded,
                         const Metrics& metrics)
    : runtime_(runtime),
      options_(options),
      direct_overrides_(direct_overrides),
      on_overrides_loaded_(std::move(on_overrides_loaded)),
      period_(std::min(options.lease / kMinPeriodsPerLease, kMaxPeriod)),
      fence_counter_(metrics.add_counter("registry_fences_total", "Revocations of group leases.")),
      member_gauge_(metrics.add_gauge("registry_group_members", "Relays in the current lease group.")),
      group_gauge_(metrics.add_gauge("registry_groups", "Lease groups: the current one and unfenced ones.")),
      wait_gauge_(metrics.add_gauge("registry_waits", "Waits for silent relays, which `status` names.")),
      // The margin covers the usual age of a proof, so that only an outage shortens a delegation.
      horizon_(options.max_outage + 2 * options.lease),
      relays_(2 * kFenceLagPeriods),
      stored_groups_(
          runtime, store, options, [this](const auto& record) { load_groups(record); },
          [this] { on_stored(); }),
      peer_rosters_(runtime, store, options_, [this](TimePoint read_time) { apply_peer_rosters(read_time); }),
      serial_timer_(runtime, period_, [this] { advance_serial(); }) {}

// A further call acts like a restart: `record` then includes the groups of this process.
void LeaseGroups::load_groups(const wire::StoredLeaseGroups& record) {
  is_delegating_ = false;
  history_ = {};
  sent_fences_.clear();
  on_overrides_loaded_(record.direct_overrides());
  first_serial_ = (record.start_count() + 1) << kPeriodBitCount;
  serial_ = first_serial_;
  last_grant_serial_ = first_serial_;
  if (record.deployment_id() == options_.deployment_id) {
    planned_roster_ = record.roster();
    departed_relays_.assign(record.departed_relays().begin(), record.departed_relays().end());
    earlier_group_lease_ = std::chrono::milliseconds(record.longest_group_lease_ms());
    earlier_delegation_ = std::chrono::milliseconds(record.longest_delegation_ms());
    for (const wire::StoredLeaseGroups::Group& group : record.groups()) {
      selected_members_.assign(group.members().begin(), group.members().end());
      const Duration delegation =
          group.has_remaining_delegation_ms() ? group.remaining_delegation_ms() * 1ms : earlier_delegation_;
      history_.add_earlier_group(selected_members_, first_serial_,
                                 get_granter_expiry(earlier_group_lease_, runtime_.now()),
                                 get_granter_expiry(delegation, runtime_.now()));
    }
  }
  history_.start_group(selected_members_, first_serial_, TimePoint::max());
  history_.update(runtime_.now(), 0);
  roster_.load_roster(planned_roster_, first_serial_);
  predecessor_.load_record(record, options_);
  store_groups();
}

void LeaseGroups::on_stored() {
  is_delegating_ = true;
  roster_.set_stored_roster(planned_roster_);
  horizon_.add_proof(stored_groups_.get_confirmation_time());
  send_fences();
}

bool LeaseGroups::add_request(Connection& connection, const wire::LeaseRequest& request) {
  if (!request.endpoint().address().empty()) {
    const std::string identity = format_relay_identity(request.disk_id(), request.endpoint().address());
    relays_.add_connection(connection, identity, request.endpoint());
    roster_.set_departed(identity, false);
    sent_fences_.erase(identity);
    is_roster_plan_due_ = true;
  }
  for (const std::string& identity : request.previous_identities()) {
    if (history_.is_member(identity) || (roster_.is_admitted(identity) && !roster_.has_departed(identity))) {
      remove_relay(identity);
    }
  }
  if (relays_.find_relay(connection) == nullptr) {
    return false;
  }
  relays_.record_request(connection, serial_, runtime_.now() + options_.lease);
  const std::string& identity = relays_.find_relay(connection)->identity;
  std::erase(departed_relays_, identity);
  predecessor_.record_refusal(identity, request.replaced_process_ids());
  if (request.has_accepted_grant_time()) {
    relays_.find_relay(connection)->accepted_grant_time =
        std::min(TimePoint(Duration(request.accepted_grant_time())), runtime_.now());
  }
  if (is_delegating_ && roster_.is_admitted(identity)) {
    last_grant_serial_ = serial_;
    relays_.find_relay(connection)->last_grant_serial = serial_;
    may_replace_roster_ = false;
  } else if (!request.lacks_leases() && is_delegating_ && have_delegations_expired()) {
    may_replace_roster_ = true;
  }
  return true;
}

bool LeaseGroups::is_admitted(const Connection& connection) const {
  const RelayList::Relay* relay = relays_.find_relay(connection);
  return is_delegating_ && relay != nullptr && roster_.is_admitted(relay->identity) &&
         runtime_.now() + options_.lease <= horizon_.get_time();
}

void LeaseGroups::add_delegation(wire::LeaseGrant& grant) const {
  grant.set_grant_time(runtime_.now().time_since_epoch().count());
  grant.set_process_id(stored_groups_.get_process_id());
  *grant.mutable_replaced_process_ids() = predecessor_.get_process_ids();
  grant.mutable_replaced_process_ids()->MergeFrom(stored_groups_.get_peer_replaced_ids());
  wire::LeaseDelegation& delegation = *grant.mutable_delegation();
  delegation.set_controller_index(static_cast<std::uint32_t>(options_.controller_index));
  delegation.set_serial(serial_);
  delegation.set_duration_ms(
      static_cast<std::uint32_t>(std::min(options_.max_outage, horizon_.get_time() - runtime_.now()) / 1ms));
  delegation.set_roster_version(roster_.get_version());
  *delegation.mutable_members() = {get_members().begin(), get_members().end()};
}

void LeaseGroups::apply_fence_response(Connection& connection, const wire::GroupFenceResponse& response) {
  RelayList::Relay* relay = relays_.find_relay(connection);
  if (relay == nullptr || relay->unanswered_roster_versions.empty()) {
    return;
  }
  history_.add_fence_response(
      relay->identity, response.min_serial(),
      get_granter_expiry(std::chrono::milliseconds(response.remaining_ms()), runtime_.now()));
  roster_.add_acknowledgment(relay->identity, relay->unanswered_roster_versions.front());
  relay->unanswered_roster_versions.pop_front();
  is_roster_plan_due_ = true;
}

void LeaseGroups::apply_leave(Connection& connection) {
  const RelayList::Relay* relay = relays_.find_relay(connection);
  if (relay == nullptr || first_serial_ == 0) {
    return;
  }
  const std::string identity = relay->identity;
  spdlog::info("relay {} has left", identity);
  remove_relay(identity);
  leaving_connections_.push_back(&connection);
}

void LeaseGroups::remove_relay(const std::string& identity) {
  if (const RelayList::Relay* relay = relays_.find_relay(identity)) {
    relays_.remove_connection(*relay->connection);
  }
  relays_.remove_relays([&](const RelayList::Relay& candidate) { return candidate.identity == identity; });
  roster_.set_departed(identity, true);
  predecessor_.remove_relay(identity);
  std::erase(departed_relays_, identity);
  departed_relays_.push_back(identity);
  if (departed_relays_.size() > kMaxDepartedRelayCount) {
    departed_relays_.erase(departed_relays_.begin());
  }
  history_.remove_member(identity, serial_, get_granter_expiry(get_longest_group_lease(), runtime_.now()));
  selected_members_ = get_members();
  is_roster_plan_due_ = true;
  store_groups();
}

void LeaseGroups::apply_peer_rosters(TimePoint read_time) {
  if (!stored_groups_.is_stored()) {
    return;  // The store may be unverified.
  }
  for (const std::string& identity : RelaySet(predecessor_.get_relays())) {
    if (peer_rosters_.is_excluded(identity)) {
      predecessor_.remove_relay(identity);
    }
  }
  RelaySet silent_members;
  for (const GroupHistory::Group& group : history_.get_groups()) {
    std::ranges::copy(list_silent_members(group), std::inserter(silent_members, silent_members.end()));
  }
  for (const std::string& identity : silent_members) {
    const auto relay = relays_.get_relays().find(identity);
    const bool may_have_returned =
        relay != relays_.get_relays().end() && relay->second.lease_expiry > read_time;
    if (!may_have_returned && peer_rosters_.has_departed(identity)) {
      spdlog::info("the other controllers have stored that relay {} has left", identity);
      remove_relay(identity);
    }
  }
}

GroupMembers LeaseGroups::list_silent_members(const GroupHistory::Group& group) const {
  GroupMembers members = group.members;
  std::erase_if(members, [this](const std::string& member) {
    const RelayList::Relay* relay = relays_.find_relay(member);
    return GroupHistory::has_left(member) || (relay != nullptr && relays_.is_responsive(*relay, serial_));
  });
  return members;
}

bool LeaseGroups::is_fence_blocked(const GroupHistory::Group& group) const {
  return list_silent_members(group).size() >= get_renewal_quorum(group.members.size());
}

bool LeaseGroups::forget_lost_relays() {
  if (!is_delegating_ || !list_member_candidates().empty()) {
    return false;
  }
  spdlog::warn("an administrator has given up {} relays, and any direct override that only they hold",
               roster_.get_stored_roster().admitted_relays_size());
  predecessor_.clear_relays();
  may_replace_roster_ = true;
  return true;
}

void LeaseGroups::remove_connection(const Connection& connection) {
  relays_.remove_connection(connection);
  std::erase(leaving_connections_, &connection);
}

void LeaseGroups::request_fence(std::uint64_t serial) {
  if (!is_paused_ && serial >= min_serial_ && !is_fenced(serial) &&
      std::max(serial, first_serial_) + kFenceLagPeriods < serial_) {
    min_serial_ = serial + 1;
    fence_counter_.Increment();
  }
}

void LeaseGroups::update(const Conditions& conditions) {
  is_paused_ = conditions.is_fencing_paused;
  if (!is_delegating_) {
    return;
  }
  // A period is never shorter than period_, so the serials are a lower bound of the elapsed time.
  std::uint64_t min_unexpired_serial = 0;
  if (serial_ - first_serial_ > count_periods(earlier_delegation_)) {
    min_unexpired_serial = std::max(first_serial_, serial_ - count_periods(options_.max_outage));
  }
  // Otherwise the next grant would name the lost members again, and its fence would wait for them.
  if (have_delegations_expired() && !get_members().empty()) {
    selected_members_.clear();
    history_.start_group({}, serial_, runtime_.now());
    min_unexpired_serial = serial_;
  }
  history_.update(runtime_.now(), min_unexpired_serial);
  send_fences();
  if (std::exchange(is_roster_plan_due_, false)) {
    plan_roster(conditions.has_earlier_grants);
  }
  if (stored_groups_.is_stored()) {
    for (Connection* connection : std::exchange(leaving_connections_, {})) {
      send_proto(*connection, MessageType::kRelayLeave, wire::RelayLeave());
    }
  }
}

void LeaseGroups::plan_roster(bool has_earlier_grants) {
  Roster::Observation observation{
      .has_earlier_leases = has_earlier_grants || !is_restart_complete(),
      .has_responsive_relay = !list_member_candidates().empty(),
      .have_delegations_expired = have_delegations_expired() && may_replace_roster_};
  for (const auto& [identity, relay] : relays_.get_relays()) {
    if (!has_lease_ended(relay)) {
      observation.active_relays.insert(identity);
    }
  }
  planned_roster_ = roster_.plan_roster(std::move(observation));
  store_groups();
}

EndpointsByIdentity LeaseGroups::list_member_candidates() const {
  EndpointsByIdentity candidates;
  for (const auto& [identity, relay] : relays_.get_relays()) {
    if (relays_.is_responsive(relay, serial_) && roster_.is_admitted(identity)) {
      candidates.emplace(identity, &relay.endpoint);
    }
  }
  return candidates;
}

bool LeaseGroups::has_lease_ended(const RelayList::Relay& relay) const {
  return !relays_.is_responsive(relay, serial_) && relay.lease_expiry <= runtime_.now() &&
         is_fenced(relay.last_grant_serial);
}

std::vector<std::string> LeaseGroups::describe_waits() const {
  std::vector<std::string> waits;
  std::set<std::string> silent_addresses;
  Duration longest_wait{};
  for (const GroupHistory::Group& group : history_.get_groups()) {
    const Duration wait = std::min(get_remaining_delegation(std::min(group.end_serial, last_grant_serial_)),
                                   group.get_remaining_delegation(runtime_.now()));
    if (is_fence_blocked(group) && wait > Duration()) {
      for (const std::string& member : list_silent_members(group)) {
        silent_addresses.insert(get_relay_address(member));
      }
      longest_wait = std::max(longest_wait, wait);
    }
  }
  if (!silent_addresses.empty()) {
    waits.push_back(
        fmt::format("writes can wait for up to {} s, because the relays that were at {} may still renew "
                    "leases without it",
                    longest_wait / 1s, fmt::join(silent_addresses, ", ")));
  }
  if (const RelaySet& relays = predecessor_.get_relays(); !relays.empty()) {
    const std::optional<TimePoint> horizon = predecessor_.get_horizon();
    waits.push_back(
        fmt::format("its previous process had another state_directory, and may still grant leases to {} "
                    "relays, such as the "
                    "one at {}{}. Once that process has stopped for good, start this one with --replaces {}",
                    relays.size(), get_relay_address(*relays.begin()),
                    horizon ? fmt::format(", for up to {} s", (*horizon - runtime_.now()) / 1s) : "",
                    options_.controller_addresses[options_.controller_index]));
  }
  if (is_delegating_ && runtime_.now() + options_.lease > horizon_.get_time()) {
    waits.emplace_back("it grants no lease until it reaches the store, because it may have been replaced");
  }
  const auto joining_count = std::ranges::count_if(relays_.get_relays(), [this](const auto& entry) {
    return relays_.is_responsive(entry.second, serial_) && !roster_.is_admitted(entry.first);
  });
  const auto& admitted_relays = roster_.get_stored_roster().admitted_relays();
  const bool is_join_blocked =
      joining_count > 0 && !admitted_relays.empty() && list_member_candidates().empty();
  if (is_join_blocked && !may_replace_roster_) {
    waits.push_back(
        fmt::format("{} new relays wait, because none of the {} earlier ones answers, such as the one that "
                    "was at {}, and they may "
                    "hold a force-black that no controller has. Start one of them, or repeat every recent "
                    "force-black and "
                    "run `admin forget-relays`",
                    joining_count, admitted_relays.size(), get_relay_address(admitted_relays[0])));
  } else if (is_join_blocked) {
    waits.push_back(
        fmt::format("{} new relays wait for up to {} s, because none of the {} earlier ones answers, such as "
                    "the one that was at {}",
                    joining_count, std::max(get_remaining_delegation(last_grant_serial_), Duration()) / 1s,
                    admitted_relays.size(), get_relay_address(admitted_relays[0])));
  } else if (joining_count > 0) {
    waits.push_back(fmt::format("{} new relays wait until the store has them", joining_count));
  }
  return waits;
}

// The time until every delegation up to `serial` has expired. Requires first_serial_ <= serial <= serial_.
Duration LeaseGroups::get_remaining_delegation(std::uint64_t serial) const {
  const Duration duration = std::max(options_.max_outage, earlier_delegation_);
  return period_ * static_cast<std::int64_t>(serial + count_periods(duration) - serial_);
}

std::uint64_t LeaseGroups::count_periods(Duration duration) const {
  return static_cast<std::uint64_t>(duration / period_) + 2;
}

void LeaseGroups::advance_serial() {
  relays_.remove_relays([this](const RelayList::Relay& relay) { return has_lease_ended(relay); });
  if (!is_delegating_) {
    return;
  }
  ++serial_;
  is_roster_plan_due_ = true;
  if (serial_ % kPeriodsPerStoreRead == 0 && stored_groups_.is_stored()) {
    const auto is_blocked = [this](const GroupHistory::Group& group) { return is_fence_blocked(group); };
    if (!predecessor_.get_relays().empty() || std::ranges::any_of(history_.get_groups(), is_blocked)) {
      peer_rosters_.start_read();
    }
    if (options_.disk_id != 0) {
      stored_groups_.check_record();
    }
  }
  update_horizons();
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
  send_fences();
  member_gauge_.Set(static_cast<double>(get_members().size()));
  group_gauge_.Set(static_cast<double>(history_.get_groups().size()));
  wait_gauge_.Set(static_cast<double>(describe_waits().size()));
}

void LeaseGroups::update_horizons() {
  predecessor_.update(runtime_.now());
  horizon_.add_proof(stored_groups_.get_confirmation_time());
  horizon_.add_relay_proof(relays_, roster_);
  if (horizon_.get_proof_time() + options_.lease < runtime_.now()) {
    stored_groups_.confirm_record();
  }
}

void LeaseGroups::select_group() {
  GroupMembers members = select_group_members(list_member_candidates());
  // Relays reconnect to a restarted controller at different times, and the first ones must not form the
  // group. A controller that hears no relay may be the one that is cut off.
  if (serial_ <= first_serial_ + kFenceLagPeriods || members.empty() ||
      history_.get_groups().size() >= kMaxGroupCount) {
    members = get_members();
  }
  if (members != get_members() && members == selected_members_ && stored_groups_.is_stored()) {
    spdlog::info("the lease group is now [{}]", fmt::join(members, ", "));
    history_.start_group(members, serial_, get_granter_expiry(options_.max_outage, runtime_.now()));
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
  record.set_disk_id(options_.disk_id);
  *record.mutable_roster() = planned_roster_;
  record.mutable_horizon_rule()->set_quorum(LeaseHorizon::get_quorum(roster_.get_stored_roster()));
  record.mutable_horizon_rule()->set_duration_ms(to_wire_milliseconds(horizon_.get_duration()));
  predecessor_.fill_record(record);
  for (const std::string& identity : departed_relays_) {
    if (!roster_.is_admitted(identity) &&
        !std::ranges::binary_search(planned_roster_.admitted_relays(), identity)) {
      record.add_departed_relays(identity);
    }
  }
  *record.mutable_direct_overrides() = direct_overrides_.make_list();
  // The next process continues with the last group. Equal groups are stored once, so that a controller that
  // restarts repeatedly does not grow the record.
  std::map<GroupMembers, Duration> earlier_groups;
  for (const GroupHistory::Group& group : history_.get_groups()) {
    if (group.members != selected_members_) {
      Duration& remaining = earlier_groups[group.members];
      remaining = std::max(remaining, group.get_remaining_delegation(runtime_.now()));
    }
  }
  for (const auto& [members, remaining] : earlier_groups) {
    wire::StoredLeaseGroups::Group& group = *record.add_groups();
    *group.mutable_members() = {members.begin(), members.end()};
    // Otherwise each restart would begin the wait for a lost group again.
    if (const Duration step = options_.max_outage / kExpiryStepCount + 1ms; remaining != Duration::max()) {
      group.set_remaining_delegation_ms(to_wire_milliseconds((remaining / step + 1) * step));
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
  // Until there is a group, its future members acknowledge the roster.
  if (get_members().empty()) {
    for (const std::string& member : select_group_members(list_member_candidates())) {
      send_fence(member);
    }
  }
}

void LeaseGroups::send_fence(const std::string& member) {
  RelayList::Relay* relay = relays_.find_relay(member);
  if (relay == nullptr || relay->connection->get_queued_bytes() > kMaxQueuedBytes) {
    return;
  }
  SentFence& sent = sent_fences_[member];
  const bool needs_roster = sent.roster_version != roster_.get_version();
  // When a partition heals, the other relays get time to reconnect before a member refuses their serials.
  const bool has_been_responsive =
      relays_.is_responsive(*relay, serial_) && relay->first_serial <= serial_ - kFenceLagPeriods;
  const std::uint64_t min_serial = has_been_responsive ? min_serial_ : 0;
  if (sent.min_serial >= min_serial && !needs_roster) {
    return;
  }
  sent = {.min_serial = min_serial, .roster_version = roster_.get_version()};
  relay->unanswered_roster_versions.push_back(roster_.get_version());
  wire::GroupFence fence;
  fence.set_controller_index(static_cast<std::uint32_t>(options_.controller_index));
  fence.set_min_serial(min_serial);
  fence.set_serial(serial_);
  fence.set_group_lease_ms(to_wire_milliseconds(get_group_lease(options_.lease)));
  fence.set_longest_group_lease_ms(to_wire_milliseconds(get_longest_group_lease()));
  fence.set_roster_version(roster_.get_version());
  if (const wire::StoredRoster& roster = roster_.get_stored_roster(); needs_roster && roster.is_complete()) {
    *fence.mutable_roster() = roster.admitted_relays();
    fence.mutable_roster()->MergeFrom(roster.unadmitted_relays());
  }
  send_proto(*relay->connection, MessageType::kGroupFence, fence);
}

}  // namespace privacy_relay::registry
