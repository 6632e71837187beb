#include "controller/registry/store_history.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "controller/registry/store_format.h"

namespace privacy_relay::registry {

wire::LogPosition make_position(std::uint64_t revision, std::uint64_t history_id) {
  wire::LogPosition position;
  position.set_revision(revision);
  position.set_history_id(history_id);
  return position;
}

void merge_restores(const wire::RestoreList& source, wire::RestoreList& target) {
  for (const wire::RestoreList::Restore& restore : source.restores()) {
    if (std::ranges::count(target.restores(), restore.new_revision(),
                           &wire::RestoreList::Restore::new_revision) == 0) {
      *target.add_restores() = restore;
    }
  }
}

bool StoreHistory::add_entry(const std::string& key, const std::string& value) {
  if (key == get_restores_key()) {
    return restores.ParseFromString(value);
  }
  std::uint64_t history_id = 0;
  return !key.starts_with(kHistoryPrefix) ||
         (absl::SimpleHexAtoi(key.substr(kHistoryPrefix.size()), &history_id) &&
          absl::SimpleAtoi(value, &last_revisions[history_id]));
}

bool StoreHistory::contains_position(const wire::LogPosition& position) const {
  const auto history = last_revisions.find(position.history_id());
  return position.revision() <= head.revision() &&
         (position.history_id() == 0 ||
          (history != last_revisions.end() && position.revision() <= history->second) ||
          std::ranges::any_of(restores.restores(), [&](const wire::RestoreList::Restore& restore) {
            return position.revision() < restore.new_revision();
          }));
}

std::string StoreHistory::describe_missing_position(const wire::LogPosition& position) const {
  if (position.revision() > head.revision()) {
    return fmt::format("the store is at revision {}, but revision {} was committed earlier", head.revision(),
                       position.revision());
  }
  return contains_position(position)
             ? ""
             : fmt::format(
                   "the store lacks revision {} of history {:016x}, and has another write in its place",
                   position.revision(), position.history_id());
}

}  // namespace privacy_relay::registry
