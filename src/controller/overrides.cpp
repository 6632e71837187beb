#include "controller/overrides.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "controller/registry/registry.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kRetryPeriod = 250ms;
constexpr Duration kRelayPollPeriod = 20ms;
// A change that has not been passed to the registry by then is dropped.
constexpr Duration kQueueTimeout = 3s;
constexpr std::size_t kMaxWaitingChangeCount = 256;
// A relay that reports an older direct override sets it again.
constexpr int kMaxMergedIdCount = 1024;
// Older hashes leave the list once the archive has them, so a shorter list has lost none.
constexpr int kRecentHashCount = 1024;

std::uint64_t hash_request(std::uint64_t id, const Overrides::Entry& entry) {
  const std::string fields = fmt::format("{} {} {}", id, static_cast<int>(entry.first), entry.second);
  return XXH3_64bits(fields.data(), fields.size());
}

// Returns false if `values` already has `value`.
bool append_value(google::protobuf::RepeatedField<std::uint64_t>& values, std::uint64_t value) {
  if (std::ranges::count(values, value) > 0) {
    return false;
  }
  values.Add(value);
  return true;
}

// True if `list` has `id` without a record of its target.
bool has_unhashed_id(const wire::OverrideList& list, std::uint64_t id) {
  const auto& ids = list.merged_ids();
  return std::ranges::find(ids, id) - ids.begin() < ids.size() - list.hashed_id_count();
}

}  // namespace

std::optional<ShardId> find_override_shard(wire::OverrideKind kind, const std::string& target) {
  std::uint64_t creator_id = 0;
  return kind == wire::OVERRIDE_CREATOR_BLACK && absl::SimpleAtoi(target, &creator_id)
             ? std::optional(get_shard(CreatorId{creator_id}))
             : std::nullopt;
}

void import_entries(const wire::OverrideList& exported, wire::OverrideList& list) {
  for (const wire::OverrideList::Entry& entry : exported.entries()) {
    if (std::ranges::none_of(list.entries(), [&](const wire::OverrideList::Entry& other) {
          return other.kind() == entry.kind() && other.target() == entry.target();
        })) {
      *list.add_entries() = entry;
    }
  }
  for (const std::uint64_t hash : exported.request_hashes()) {
    append_value(*list.mutable_request_hashes(), hash);
  }
}

void remove_foreign_entries(const ShardTable& table, wire::OverrideList& list) {
  auto& entries = *list.mutable_entries();
  entries.erase(std::remove_if(entries.begin(), entries.end(),
                               [&](const wire::OverrideList::Entry& entry) {
                                 const std::optional<ShardId> shard =
                                     find_override_shard(entry.kind(), entry.target());
                                 return shard && !table.is_held(*shard);
                               }),
                entries.end());
}

Overrides::Overrides(Runtime& runtime, store::Store& store, registry::Registry& registry,
                     std::function<void()> on_change)
    : runtime_(runtime),
      registry_(registry),
      archive_(store),
      on_change_(std::move(on_change)),
      relay_wait_timer_(runtime.create_timer([this] { finish_relay_waits(); })),
      retry_timer_(runtime, kRetryPeriod, [this] {
        archive_old_hashes();
        write_changes();
      }) {
  registry_.set_override_observer([this] {
    read_record();
    write_changes();
  });
}

void Overrides::apply_change(Change change, std::function<void(Result)> on_done) {
  if (!version_ || waiting_changes_.size() + lookup_count_ >= kMaxWaitingChangeCount) {
    on_done({Outcome::kUnavailable});
    return;
  }
  const bool may_be_archived = change.direct_id && stored_list_.request_hashes_size() >= kRecentHashCount;
  const std::uint64_t hash = hash_request(change.direct_id.value_or(0), change.entry);
  PendingChange pending{std::move(change), std::move(on_done), runtime_.now() + kQueueTimeout};
  if (!may_be_archived) {
    queue_change(std::move(pending));
    return;
  }
  if (!registry_.get_status().is_store_verified()) {
    pending.on_done({Outcome::kUnavailable});
    return;
  }
  // A hash that is in the list now may move to the archive after the lookup.
  const bool is_listed = std::ranges::count(stored_list_.request_hashes(), hash) > 0;
  ++lookup_count_;
  archive_.find_hash(hash,
                     [this, pending = std::move(pending), is_listed](std::optional<bool> is_stored) mutable {
                       --lookup_count_;
                       if (is_stored) {
                         pending.is_repetition = is_listed || *is_stored;
                         queue_change(std::move(pending));
                       } else {
                         pending.on_done({Outcome::kUnavailable});
                       }
                     });
}

void Overrides::queue_change(PendingChange pending) {
  waiting_changes_.push_back(std::move(pending));
  write_changes();
}

void Overrides::archive_old_hashes() {
  const auto& hashes = stored_list_.request_hashes();
  if (hashes.size() > kRecentHashCount &&
      std::ranges::count(archive_.get_last_stored_hashes(), hashes[0]) == 0 &&
      registry_.get_status().is_store_verified()) {
    archive_.store_hashes(
        std::span(hashes.data(), static_cast<std::size_t>(hashes.size() - kRecentHashCount)));
  }
}

void Overrides::wait_for_relay(TimePoint start_time, std::function<void(bool has_report)> on_done) {
  relay_waits_.push_back({start_time, runtime_.now() + kQueueTimeout, std::move(on_done)});
  finish_relay_waits();
}

void Overrides::finish_relay_waits() {
  for (RelayWait& wait : std::exchange(relay_waits_, {})) {
    const bool has_report = registry_.has_relay_overrides_until(wait.start_time);
    // A relay with a long lease renews it rarely.
    if (has_report || (runtime_.now() >= wait.deadline && !registry_.has_relay_overrides())) {
      read_record();
      wait.on_done(has_report);
    } else {
      relay_waits_.push_back(std::move(wait));
      relay_wait_timer_->arm_at(runtime_.now() + kRelayPollPeriod);
    }
  }
}

void Overrides::synchronize_entries(bool waits_for_relay,
                                    std::function<void(const std::string& error)> on_done) {
  if (waits_for_relay) {
    wait_for_relay(runtime_.now(), [this, on_done = std::move(on_done)](bool has_report) {
      if (has_report) {
        synchronize_entries(false, on_done);
      } else {
        on_done("no relay has reported its direct overrides to this controller");
      }
    });
    return;
  }
  registry_.read_face(kOverridesRecordId, [this, on_done = std::move(on_done)](const FaceResult& result) {
    read_record();
    on_done(result.error);
  });
}

wire::OverrideList Overrides::export_entries(const std::vector<ShardId>& shards) {
  read_record();
  const wire::OverrideList merged = make_list(entries_, {});
  wire::OverrideList list;
  *list.mutable_request_hashes() = merged.request_hashes();
  for (const wire::OverrideList::Entry& entry : merged.entries()) {
    if (const std::optional<ShardId> shard = find_override_shard(entry.kind(), entry.target());
        shard && std::ranges::count(shards, *shard) > 0) {
      *list.add_entries() = entry;
    }
  }
  return list;
}

void Overrides::read_record() {
  const wire::FaceRecord* record = registry_.find_override_record();
  if (record != nullptr && version_ != FaceVersion{record->version()}) {
    if (!stored_list_.ParseFromString(record->reference())) {
      spdlog::error("the registry's override record does not hold an OverrideList");
      version_.reset();
      return;
    }
    version_ = FaceVersion{record->version()};
  }
  fingerprints_.clear();
  for (const wire::OverrideList::Entry& entry : stored_list_.entries()) {
    fingerprints_[{entry.kind(), entry.target()}] = entry.fingerprint();
  }
  for (const auto& [id, creator] : registry_.get_direct_overrides().get_creators_by_id()) {
    // A relay that had no record yet may have accepted one for another cell's creator.
    if (const ShardTable* table = registry_.find_shard_table();
        table == nullptr || table->is_held(get_shard(creator))) {
      fingerprints_[{wire::OVERRIDE_CREATOR_BLACK, std::to_string(to_integer(creator))}] += id;
    }
    direct_report_count_ += direct_creators_by_id_.contains(id) ? 0 : 1;
  }
  direct_creators_by_id_ = registry_.get_direct_overrides().get_creators_by_id();
  std::set<Entry> entries;
  for (const auto& [entry, fingerprint] : fingerprints_) {
    entries.insert(entry);
  }
  if (entries != entries_) {
    entries_ = std::move(entries);
    on_change_();
  }
}

void Overrides::write_changes() {
  const bool has_direct_overrides = !registry_.get_direct_overrides().get_creators_by_id().empty();
  if (waiting_changes_.empty() && !has_direct_overrides) {
    return;
  }
  read_record();
  const bool can_write = version_ && replaced_version_ != version_;
  std::set<Entry> entries = entries_;
  std::vector<PendingChange> written_changes;
  std::vector<std::pair<PendingChange, Outcome>> refused_changes;
  for (PendingChange& pending : std::exchange(waiting_changes_, {})) {
    if (runtime_.now() >= pending.deadline) {
      refused_changes.emplace_back(std::move(pending), Outcome::kUnavailable);
    } else if (!can_write || (pending.change.is_black_removal() && !registry_.has_relay_overrides())) {
      waiting_changes_.push_back(std::move(pending));
    } else if (const std::optional<Outcome> refusal =
                   try_change(pending, has_direct_overrides || !written_changes.empty(), entries)) {
      refused_changes.emplace_back(std::move(pending), *refusal);
    } else {
      pending.is_set = entries.contains(pending.change.entry);
      pending.direct_report_count = direct_report_count_;
      written_changes.push_back(std::move(pending));
    }
  }
  for (PendingChange& pending : written_changes) {
    const Entry& entry = pending.change.entry;
    const auto has_same_entry = [&entry](const PendingChange& other) { return other.change.entry == entry; };
    pending.can_undo = entries.contains(entry) && !entries_.contains(entry) &&
                       std::ranges::count_if(written_changes, has_same_entry) == 1;
  }
  if (can_write && (has_direct_overrides || !written_changes.empty())) {
    replaced_version_ = version_;
    registry_.write_overrides(make_list(entries, written_changes), *version_,
                              [this, written_changes, version = *version_](const FaceResult& result) {
                                finish_write(written_changes, version, result);
                              });
  }
  for (const auto& [pending, outcome] : refused_changes) {
    pending.on_done({outcome});
  }
}

void Overrides::finish_write(const std::vector<PendingChange>& changes, FaceVersion replaced_version,
                             const FaceResult& result) {
  if (replaced_version_ == replaced_version) {
    replaced_version_.reset();
  }
  if (result.status == FaceStatus::kConflict) {
    waiting_changes_.insert(waiting_changes_.begin(), changes.begin(), changes.end());
    write_changes();
    return;
  }
  for (const PendingChange& pending : changes) {
    if (result.status != FaceStatus::kOk) {
      pending.on_done({Outcome::kUnavailable});
    } else if (pending.change.is_black_removal()) {
      wait_for_relay(pending.deadline - kQueueTimeout, [this, pending](bool has_report) {
        // A direct override that was reported during the write may have been set before the removal began.
        const bool may_have_missed_override =
            entries_.contains(pending.change.entry) && pending.direct_report_count != direct_report_count_;
        pending.on_done({has_report && !may_have_missed_override ? Outcome::kStored : Outcome::kUnavailable});
      });
    } else {
      pending.on_done({Outcome::kStored, pending.can_undo ? std::optional(result.version) : std::nullopt,
                       pending.is_set});
    }
  }
}

std::optional<Overrides::Outcome> Overrides::try_change(const PendingChange& pending, bool has_other_changes,
                                                        std::set<Entry>& entries) const {
  const Change& change = pending.change;
  if (change.expected_version && (change.expected_version != version_ || has_other_changes)) {
    return Outcome::kConflict;
  }
  if (const std::optional<ShardId> shard = find_override_shard(change.entry.first, change.entry.second);
      shard &&
      (registry_.find_shard_table() == nullptr || !registry_.find_shard_table()->is_served(*shard))) {
    return Outcome::kUnavailable;
  }
  // A repetition is written without an effect, so that it is acknowledged but cannot reverse a removal.
  if (pending.is_repetition ||
      (change.direct_id && std::ranges::count(stored_list_.request_hashes(),
                                              hash_request(*change.direct_id, change.entry)) > 0)) {
    return std::nullopt;
  }
  if (!change.is_present) {
    entries.erase(change.entry);
  } else if (entries.size() >= kMaxEntryCount && !entries.contains(change.entry)) {
    return Outcome::kTooManyEntries;
  } else if (change.direct_id && !entries.contains(change.entry) &&
             has_unhashed_id(stored_list_, *change.direct_id)) {
    // It is either a repetition after a removal, or a new request for another target.
    return Outcome::kAmbiguousId;
  } else {
    entries.insert(change.entry);
  }
  return std::nullopt;
}

wire::OverrideList Overrides::make_list(const std::set<Entry>& entries,
                                        const std::vector<PendingChange>& changes) const {
  wire::OverrideList list = stored_list_;
  list.clear_entries();
  if (const ShardTable* table = registry_.find_shard_table();
      table != nullptr && table->get_owner(ShardId{}).epoch == kUnassignedEpoch) {
    list.set_shard_table(table->serialize());  // Without it, a first write would claim every shard.
  }
  for (const auto& [id, creator] : registry_.get_direct_overrides().get_creators_by_id()) {
    append_value(*list.mutable_merged_ids(), id);
    // Otherwise its entry may never reach the shard's owner, which must not take the request for a
    // repetition.
    if (!registry_.find_shard_denial(creator)) {
      append_value(*list.mutable_request_hashes(),
                   hash_request(id, {wire::OVERRIDE_CREATOR_BLACK, std::to_string(to_integer(creator))}));
    }
  }
  std::map<Entry, std::uint64_t> fingerprints = fingerprints_;
  for (const PendingChange& pending : changes) {
    const Change& change = pending.change;
    if (!change.direct_id) {
      fingerprints[change.entry] += to_integer(*version_) + 1;
    } else if (!pending.is_repetition &&
               append_value(*list.mutable_request_hashes(), hash_request(*change.direct_id, change.entry))) {
      fingerprints[change.entry] += *change.direct_id;
      append_value(*list.mutable_merged_ids(), *change.direct_id);
    }
  }
  auto& ids = *list.mutable_merged_ids();
  const int hashed_id_count = stored_list_.hashed_id_count() + ids.size() - stored_list_.merged_ids_size();
  ids.erase(ids.begin(), ids.end() - std::min(ids.size(), kMaxMergedIdCount));
  list.set_hashed_id_count(std::min(hashed_id_count, ids.size()));
  auto& hashes = *list.mutable_request_hashes();
  while (hashes.size() > kRecentHashCount &&
         std::ranges::count(archive_.get_last_stored_hashes(), hashes[0]) > 0) {
    hashes.erase(hashes.begin());
  }
  for (const Entry& entry : entries) {
    wire::OverrideList::Entry& stored_entry = *list.add_entries();
    stored_entry.set_kind(entry.first);
    stored_entry.set_target(entry.second);
    stored_entry.set_fingerprint(fingerprints[entry]);
  }
  return list;
}

}  // namespace privacy_relay::controller
