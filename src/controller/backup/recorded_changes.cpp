#include "controller/backup/recorded_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <set>

#include "controller/backup/revision_marker.h"
#include "controller/leases/stored_groups.h"
#include "protocol/direct_overrides.h"
#include "protocol/stream_record.h"

namespace privacy_relay::backup {
namespace {

struct Record {
  std::size_t controller_index = 0;
  std::filesystem::path path;
  RecordSummary summary;
  wire::LogPosition marked_position;
  bool lacks_marker = false;
  std::string damage;  // If not empty, only the marker is used.

  [[nodiscard]] std::vector<wire::LogPosition> list_positions() const {
    std::vector<wire::LogPosition> positions = summary.list_positions();
    positions.push_back(marked_position);
    return positions;
  }
};

// Passes the record's writes to `on_write`, unless any part of it is damaged.
Record read_record(std::size_t controller_index, const std::filesystem::path& path,
                   const std::function<void(RecordedWrite)>& on_write) {
  Record record{.controller_index = controller_index,
                .path = path,
                .marked_position = RevisionMarker(path).get_position()};
  try {
    ChangeRecord file(path, Database::Access::kReadOnly);
    file.read_writes([](const RecordedWrite&) {});
    record.summary = file.read_summary();
    record.lacks_marker = record.marked_position.revision() == 0 && file.requires_marker();
    file.read_writes(on_write);
  } catch (const DamagedDatabaseError& error) {
    record.damage = error.what();
  }
  return record;
}

// Returns why the controller may have confirmed writes that its record and marker do not show, if it may.
std::string find_exclusion_reason(const Record& record, std::uint64_t restored_revision, bool is_backup) {
  const wire::RecordedState& state = record.summary.state;
  const std::uint64_t revision =
      std::max(record.summary.progress.revision, record.marked_position.revision());
  if (!record.damage.empty()) {
    return record.damage;
  }
  if (record.lacks_marker) {
    return fmt::format("the file {}-revision-* is missing", record.path.string());
  }
  if (revision < restored_revision) {
    return fmt::format("{} ends at revision {}", record.path.string(), revision);
  }
  // A controller with a new disk takes the head of a rolled-back store for the newest revision.
  if (revision <= state.first_revision() && (!is_backup || !state.missing_positions().empty())) {
    return fmt::format("{} may have been created after the loss", record.path.string());
  }
  return {};
}

// A write is acknowledged once a majority of markers covers it, so every majority knows the last such write.
std::string check_majority(const std::vector<Record>& records, std::size_t controller_count,
                           std::uint64_t restored_revision, bool is_backup) {
  std::set<std::size_t> counted_indices;
  std::string details;
  for (const Record& record : records) {
    const std::string reason = find_exclusion_reason(record, restored_revision, is_backup);
    if (reason.empty()) {
      counted_indices.insert(record.controller_index);
    }
    details += fmt::format(" ({})", reason.empty() ? record.path.string() + " counts" : reason);
  }
  return counted_indices.size() > controller_count / 2
             ? ""
             : fmt::format("only {} of {} controllers have a change record that reaches revision {}{}",
                           counted_indices.size(), controller_count, restored_revision, details);
}

// Returns the first revision after `revision` whose write no record has.
std::optional<std::uint64_t> find_missing_revision(const std::vector<Record>& records,
                                                   const RecordedChanges& changes, std::uint64_t revision) {
  std::multimap<std::uint64_t, std::uint64_t> ranges;
  for (const Record& record : records) {
    ranges.insert(record.summary.revision_ranges.begin(), record.summary.revision_ranges.end());
  }
  for (const wire::RestoreList::Restore& restore : changes.restores.restores()) {
    ranges.emplace(restore.branch_revision() + 1, restore.new_revision());
  }
  for (const auto& [first, last] : ranges) {
    if (first <= revision + 1) {
      revision = std::max(revision, last);
    }
  }
  return changes.progress.revision > revision ? std::optional(revision + 1) : std::nullopt;
}

// True if the record has the revision of `position` from another history.
bool has_conflicting_write(const RecordSummary& summary, const wire::LogPosition& position) {
  const auto reaches_position = [&](std::uint64_t history_id) {
    const auto history = summary.last_revisions.find(history_id);
    return history != summary.last_revisions.end() && history->second >= position.revision();
  };
  return position.history_id() != 0 && !reaches_position(position.history_id()) && !reaches_position(0) &&
         std::ranges::any_of(summary.revision_ranges, [&](const auto& range) {
           return range.first <= position.revision() && position.revision() <= range.second;
         });
}

std::optional<std::uint64_t> find_diverged_revision(const std::vector<Record>& records,
                                                    const registry::StoreHistory& content) {
  std::vector<wire::LogPosition> positions = {content.head};
  for (const Record& record : records) {
    for (const wire::LogPosition& position : record.list_positions()) {
      if (position.revision() > content.head.revision()) {
        positions.push_back(position);
      } else if (!content.contains_position(position)) {
        return position.revision();
      }
    }
  }
  for (const wire::LogPosition& position : positions) {
    if (std::ranges::any_of(
            records, [&](const Record& record) { return has_conflicting_write(record.summary, position); })) {
      return position.revision();
    }
  }
  return std::nullopt;
}

void merge_summary(const Record& record, RecordedChanges& changes) {
  const wire::RecordedState& state = record.summary.state;
  for (const wire::LogPosition& position : record.list_positions()) {
    changes.progress.revision = std::max(changes.progress.revision, position.revision());
  }
  changes.progress.term = std::max(changes.progress.term, record.summary.progress.term);
  registry::merge_restores(state.restores(), changes.restores);
  changes.direct_overrides.MergeFrom(state.direct_overrides());
  wire::StoredLeaseGroups& groups = changes.groups[record.controller_index];
  if (!registry::is_successor(groups, state.groups())) {
    groups = state.groups();
  }
}

void merge_write(RecordedWrite write, RecordedChanges& changes) {
  if (CreatorId{write.creator_id} == kOverridesRecordId && !write.content.empty()) {
    changes.override_lists.push_back(write.content);
  }
  RecordedWrite& newest = changes.newest_writes[write.creator_id];
  if (write.version > newest.version) {
    newest = std::move(write);
  }
}

}  // namespace

RecordedChanges read_recorded_changes(const RecordPaths& paths, const registry::StoreHistory& content,
                                      bool is_backup) {
  RecordedChanges changes{.restores = content.restores};
  changes.groups.resize(paths.size());
  std::vector<Record> records;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    for (const std::filesystem::path& path : paths[index]) {
      records.push_back(read_record(index, path, [&](RecordedWrite write) {
        // A controller of release 0.3.0 records the writes of stream records like those of faces.
        if (!is_stream_record_id(CreatorId{write.creator_id}) &&
            !content.contains_position(registry::make_position(write.version, write.history_id))) {
          merge_write(std::move(write), changes);
        }
      }));
      merge_summary(records.back(), changes);
    }
  }
  std::vector<std::string> reasons;
  if (std::string reason = check_majority(records, paths.size(), content.head.revision(), is_backup);
      !reason.empty()) {
    reasons.push_back(std::move(reason));
  }
  if (const auto revision = find_missing_revision(records, changes, content.head.revision())) {
    reasons.push_back(fmt::format("no change record has revision {}", *revision));
  }
  if (const auto revision = find_diverged_revision(records, content)) {
    changes.has_diverged = true;
    reasons.push_back(fmt::format("two histories have written revision {}", *revision));
  }
  changes.incompleteness = fmt::format("{}", fmt::join(reasons, ", and "));
  return changes;
}

}  // namespace privacy_relay::backup
