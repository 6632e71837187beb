#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "protocol/registry.pb.h"

namespace privacy_relay::registry {

// What a controller keeps on its own disk, so that it outlasts a loss of the store (docs/guides/backup.md).
// No method waits for the disk.
class LocalRecord {
 public:
  // What earlier processes have recorded.
  struct InitialState {
    std::vector<wire::LogPosition> positions;          // The store must contain them.
    std::optional<std::uint64_t> last_write_revision;  // Absent if the record is new.
    wire::RecordedState state;
  };

  virtual ~LocalRecord() = default;

  [[nodiscard]] virtual const InitialState& get_initial_state() const = 0;
  // A restore notices if it lacks a write up to this revision, also after a power failure.
  [[nodiscard]] virtual std::uint64_t get_durable_revision() const = 0;
  // `on_change` runs on the registry's thread after get_durable_revision() has increased.
  virtual void set_durability_observer(std::function<void()> on_change) = 0;
  // Empty while the disk works.
  [[nodiscard]] virtual std::string describe_failure() const = 0;

  virtual void record_batch(const wire::LogBatch& batch) = 0;
  // The controller continues at the head of a verified store, whose restores are `restores`.
  virtual void record_head(const wire::LogPosition& head, const wire::RestoreList& restores) = 0;
  // Each of these replaces the previous value.
  virtual void record_missing_positions(const std::vector<wire::LogPosition>& positions) = 0;
  virtual void record_groups(const wire::StoredLeaseGroups& groups) = 0;
  virtual void record_direct_overrides(const wire::DirectOverrideList& list) = 0;
};

}  // namespace privacy_relay::registry
