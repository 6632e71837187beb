#include "controller/leases/stored_groups.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/registry/guarded_store_call.h"
#include "controller/registry/store_format.h"

namespace privacy_relay::registry {
namespace {

constexpr Duration kRetryDelay = 50ms;

// Returns a record with the groups, relays and overrides of both. The current group is that of `known`.
wire::StoredLeaseGroups merge_records(const wire::StoredLeaseGroups& known,
                                      const wire::StoredLeaseGroups& stored) {
  wire::StoredLeaseGroups merged;
  if (stored.deployment_id() == known.deployment_id()) {
    merged = stored;
  }
  *merged.mutable_direct_overrides() = stored.direct_overrides();
  merged.MergeFrom(known);
  merged.clear_departed_relays();  // A relay of either list may have returned to the other process.
  merged.clear_horizon_rule();     // Each process may confirm its record in a store of its own.
  merged.clear_predecessor_horizon_rule();
  merged.set_start_count(std::max(known.start_count(), stored.start_count()));
  merged.set_longest_group_lease_ms(
      std::max(known.longest_group_lease_ms(), stored.longest_group_lease_ms()));
  merged.set_longest_delegation_ms(std::max(known.longest_delegation_ms(), stored.longest_delegation_ms()));
  return merged;
}

}  // namespace

bool is_successor(const wire::StoredLeaseGroups& record, const wire::StoredLeaseGroups& ancestor) {
  return record.start_count() > ancestor.start_count() ||
         (record.start_count() == ancestor.start_count() && record.process_id() == ancestor.process_id() &&
          record.write_count() >= ancestor.write_count());
}

StoredGroups::StoredGroups(Runtime& runtime, store::Store& store, const RegistryOptions& options,
                           std::function<void(const wire::StoredLeaseGroups&)> on_read,
                           std::function<void()> on_stored)
    : runtime_(runtime),
      store_(store),
      key_(get_groups_key(options.controller_index)),
      reads_{{.begin_key = key_}},
      barrier_key_(get_barrier_key(options.controller_index)),
      local_record_(options.local_record),
      on_read_(std::move(on_read)),
      on_stored_(std::move(on_stored)),
      process_id_(runtime.generate_random()),
      retry_timer_(runtime.create_timer([this] { write_value(); })) {
  for (std::size_t index = 0; index < options.controller_addresses.size(); ++index) {
    if (index != options.controller_index) {
      reads_.push_back({.begin_key = get_groups_key(index)});
    }
  }
  if (local_record_ != nullptr) {
    loaded_record_ = local_record_->get_initial_state().state.groups();
  }
}

void StoredGroups::set_store_verified(bool is_verified) {
  is_store_verified_ = is_verified;
  needs_read_ = true;
  if (is_verified && !std::exchange(is_writing_, true)) {
    write_value();
  }
}

void StoredGroups::set_record(wire::StoredLeaseGroups record) {
  record.set_process_id(process_id_);
  record.set_write_count(record_ ? record_->write_count() : 0);
  if (!record_ || record.SerializeAsString() != record_->SerializeAsString()) {
    record.set_write_count(record.write_count() + 1);
    record_ = std::move(record);
    if (!std::exchange(is_writing_, true)) {
      write_value();
    }
  }
}

void StoredGroups::check_record() {
  if (!is_stored() || std::exchange(is_checking_, true)) {
    return;
  }
  execute_guarded(store_, lifetime_, {.reads = reads_}, [this](const store::StoreResult& result) {
    is_checking_ = false;
    read_peer_records(result);
    wire::StoredLeaseGroups stored;
    if (result.error.empty() && !result.ranges[0].empty() &&
        stored.ParseFromString(result.ranges[0].front().value)) {
      detect_replacement(stored);
    }
  });
}

// The write takes the condition through consensus. A read could come from a member that is cut off too.
void StoredGroups::confirm_record() {
  if (!is_stored() || std::exchange(is_confirming_, true)) {
    return;
  }
  execute_guarded(store_, lifetime_, {.conditions = {{key_, key_revision_}}, .puts = {{barrier_key_, ""}}},
                  [this, request_time = runtime_.now()](const store::StoreResult& result) {
                    is_confirming_ = false;
                    if (result.error.empty() && result.conditions_held) {
                      confirmation_time_ = std::max(confirmation_time_, request_time);
                    }
                  });
}

void StoredGroups::read_peer_records(const store::StoreResult& result) {
  for (std::size_t index = 1; index < result.ranges.size(); ++index) {
    wire::StoredLeaseGroups record;
    if (!result.ranges[index].empty() && record.ParseFromString(result.ranges[index].front().value)) {
      append_process_ids(peer_replaced_ids_, record.replaced_process_ids(),
                         static_cast<int>(reads_.size()) * kMaxReplacedProcessCount);
    }
  }
}

void StoredGroups::detect_replacement(const wire::StoredLeaseGroups& stored) {
  if (refusal_.empty() && record_ && stored.start_count() > record_->start_count() && stored.disk_id() != 0 &&
      stored.disk_id() != record_->disk_id()) {
    refusal_ = "a later process with another state_directory has replaced this controller; stop one of them";
    spdlog::critical("registry alarm: {}", refusal_);
  }
}

// A read is a transaction that creates the record unless there is one, so it goes through consensus. The
// condition of each later one keeps a delayed write from replacing a newer record.
void StoredGroups::write_value() {
  if (!is_store_verified_) {
    is_writing_ = false;
    return;
  }
  if (std::exchange(needs_read_, false)) {
    key_revision_ = 0;
  }
  execute_guarded(store_, lifetime_,
                  {.conditions = {{key_, key_revision_}},
                   .puts = {{key_, record_ ? record_->SerializeAsString() : ""}},
                   .reads = reads_},
                  [this, write_count = record_ ? record_->write_count() : 0, request_time = runtime_.now()](
                      const store::StoreResult& result) { on_result(result, write_count, request_time); });
}

void StoredGroups::on_result(const store::StoreResult& result, std::uint64_t write_count,
                             TimePoint request_time) {
  if (!result.error.empty() || needs_read_) {
    retry_timer_->arm_at(runtime_.now() + kRetryDelay);
    return;
  }
  read_peer_records(result);
  const store::StoreEntry entry = result.ranges[0].empty() ? store::StoreEntry() : result.ranges[0].front();
  if (!record_ || !result.conditions_held) {
    wire::StoredLeaseGroups stored;
    if (!stored.ParseFromString(entry.value)) {
      spdlog::critical("the store key {} does not hold StoredLeaseGroups; this controller confirms no write",
                       key_);
      return;
    }
    detect_replacement(stored);
    if (!refusal_.empty()) {
      return;
    }
    load_record(stored);
  }
  key_revision_ = entry.modification_revision;
  if (!record_ || !result.conditions_held || write_count != record_->write_count()) {
    write_value();
    return;
  }
  is_writing_ = false;
  confirmation_time_ = request_time;
  if (local_record_ != nullptr) {
    local_record_->record_groups(*record_);
  }
  on_stored_();
}

void StoredGroups::load_record(const wire::StoredLeaseGroups& stored) {
  if (!record_) {
    if (is_successor(stored, loaded_record_)) {
      loaded_record_ = stored;
    } else if (!is_successor(loaded_record_, stored)) {
      loaded_record_ = merge_records(loaded_record_, stored);
    }
    on_read_(loaded_record_);
  } else if (stored.process_id() != process_id_ && !is_successor(loaded_record_, stored)) {
    spdlog::warn("the store key {} has lease groups that this process had not loaded", key_);
    loaded_record_ = stored;
    on_read_(merge_records(*record_, stored));
  }
}

}  // namespace privacy_relay::registry
