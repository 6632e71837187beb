#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "controller/override_request_archive.h"
#include "protocol/face_request.h"
#include "protocol/overrides.pb.h"
#include "protocol/runtime.h"
#include "protocol/shard_table.h"

namespace privacy_relay::registry {
class Registry;
}

namespace privacy_relay::controller {

// Returns nullopt for the override of a node, which stays in its cell.
[[nodiscard]] std::optional<ShardId> find_override_shard(wire::OverrideKind kind, const std::string& target);

// Adds what Overrides::export_entries() has returned in another cell.
void import_entries(const wire::OverrideList& exported, wire::OverrideList& list);
// Removes the entries of the shards that `table` does not hold.
void remove_foreign_entries(const ShardTable& table, wire::OverrideList& list);

// Administrators' decisions. They are one record of the registry, so a change is acknowledged like a face
// write: once it is committed, and every relay has applied it or has lost its lease.
class Overrides {
 public:
  using Entry = std::pair<wire::OverrideKind, std::string>;
  enum class Outcome : std::uint8_t { kStored, kUnavailable, kTooManyEntries, kConflict, kAmbiguousId };
  static constexpr std::size_t kMaxEntryCount = 4096;

  struct Change {
    Entry entry;
    bool is_present = true;
    std::optional<FaceVersion> expected_version;  // Of get_version(); any other is a conflict.
    std::optional<std::uint64_t> direct_id;       // Shared by its repetitions and by its DirectOverride.

    [[nodiscard]] bool is_black_removal() const {
      return !is_present && entry.first == wire::OVERRIDE_CREATOR_BLACK;
    }
  };

  struct Result {
    Outcome outcome = Outcome::kUnavailable;
    // The version that the change created, if it alone set the override. A removal that expects this version
    // undoes no other change.
    std::optional<FaceVersion> undo_version;
    bool is_set = false;  // False also for a repetition that follows a removal.
  };

  // `on_change` runs after the entries have changed.
  Overrides(Runtime& runtime, store::Store& store, registry::Registry& registry,
            std::function<void()> on_change);

  // After kUnavailable the change may be in effect, or may take effect later.
  void apply_change(Change change, std::function<void(Result)> on_done);
  // Unless `error` is set, the entries then include every change that was acknowledged before this call.
  // That covers direct overrides only with `waits_for_relay`.
  void synchronize_entries(bool waits_for_relay, std::function<void(const std::string& error)> on_done);

  [[nodiscard]] bool contains(wire::OverrideKind kind, const std::string& target) const {
    return !entries_.empty() && entries_.contains({kind, target});
  }
  // Includes the direct overrides that relays have reported.
  [[nodiscard]] const std::set<Entry>& get_entries() const { return entries_; }
  // Differs after each change that sets `entry`, also if it was set already. Requires that it is set.
  [[nodiscard]] std::uint64_t get_fingerprint(const Entry& entry) const { return fingerprints_.at(entry); }
  // The entries of `shards`, with the direct ones, and the hashes by which recent requests are recognized.
  [[nodiscard]] wire::OverrideList export_entries(const std::vector<ShardId>& shards);
  // Returns nullopt until the overrides have been read from the store.
  [[nodiscard]] std::optional<FaceVersion> get_version() const { return version_; }

 private:
  struct PendingChange {
    Change change;
    std::function<void(Result)> on_done;
    TimePoint deadline;
    bool is_repetition = false;  // By a lookup in the archive.
    bool is_set = false;
    bool can_undo = false;
    std::uint64_t direct_report_count = 0;  // When it was written.
  };

  struct RelayWait {
    TimePoint start_time;
    TimePoint deadline;
    std::function<void(bool has_report)> on_done;
  };

  // Waits until the entries include every direct override that succeeded before `start_time`.
  void wait_for_relay(TimePoint start_time, std::function<void(bool has_report)> on_done);
  void finish_relay_waits();
  void read_record();
  void queue_change(PendingChange pending);
  void archive_old_hashes();
  void write_changes();
  void finish_write(const std::vector<PendingChange>& changes, FaceVersion replaced_version,
                    const FaceResult& result);
  // Returns the outcome if the change is refused. Otherwise it applies the change to `entries`.
  [[nodiscard]] std::optional<Outcome> try_change(const PendingChange& pending, bool has_other_changes,
                                                  std::set<Entry>& entries) const;
  [[nodiscard]] wire::OverrideList make_list(const std::set<Entry>& entries,
                                             const std::vector<PendingChange>& changes) const;

  Runtime& runtime_;
  registry::Registry& registry_;
  OverrideRequestArchive archive_;
  std::function<void()> on_change_;
  wire::OverrideList stored_list_;
  std::optional<FaceVersion> version_;
  std::set<Entry> entries_;
  std::map<Entry, std::uint64_t> fingerprints_;
  std::map<std::uint64_t, CreatorId> direct_creators_by_id_;  // As last read from the registry.
  std::uint64_t direct_report_count_ = 0;                     // Of the IDs that were new in those reads.
  std::vector<PendingChange> waiting_changes_;
  std::size_t lookup_count_ = 0;  // Of the changes that wait for the archive.
  // The version that this controller's newest unfinished write replaces. Once the record has another version,
  // the next write need not wait for that acknowledgment.
  std::optional<FaceVersion> replaced_version_;
  std::vector<RelayWait> relay_waits_;
  std::unique_ptr<Timer> relay_wait_timer_;
  PeriodicTimer retry_timer_;
};

}  // namespace privacy_relay::controller
