// Which positions of the change log a store contains (docs/design/registry.md, "Histories").
#pragma once

#include <map>
#include <string>

#include "protocol/registry.pb.h"

namespace privacy_relay::registry {

// The highest revision of each history, by history ID. ID 0 stands for revisions of an unknown history.
using RevisionsByHistory = std::map<std::uint64_t, std::uint64_t>;

[[nodiscard]] wire::LogPosition make_position(std::uint64_t revision, std::uint64_t history_id);

// Adds the restores of `source` that `target` lacks.
void merge_restores(const wire::RestoreList& source, wire::RestoreList& target);

struct StoreHistory {
  // Adds the value of a history key or of the restores key, and ignores other keys. Returns false if the
  // entry is malformed.
  [[nodiscard]] bool add_entry(const std::string& key, const std::string& value);
  // Returns an empty string if the store contains `position`. Requires the entry of its history, if any.
  [[nodiscard]] std::string describe_missing_position(const wire::LogPosition& position) const;
  [[nodiscard]] bool contains_position(const wire::LogPosition& position) const;

  wire::LogPosition head;
  RevisionsByHistory last_revisions;
  wire::RestoreList restores;
};

}  // namespace privacy_relay::registry
