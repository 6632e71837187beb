#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "controller/backup/change_record.h"
#include "controller/backup/revision_marker.h"
#include "controller/registry/local_record.h"
#include "foundation/base/metrics.h"
#include "foundation/database/recovering_file.h"
#include "foundation/net/event_loop.h"

namespace privacy_relay::backup {

// Writes a controller's ChangeRecord and RevisionMarker on a background thread. Only the marker must be
// writable: on a full disk writes wait in a bounded queue, and the marker lets a restore find those that were
// never written.
class ChangeRecorder : public registry::LocalRecord {
 public:
  // `loop` must not run after the recorder is destroyed.
  ChangeRecorder(EventLoop& loop, const std::filesystem::path& path, const Metrics& metrics);

  [[nodiscard]] const InitialState& get_initial_state() const override { return initial_state_; }
  [[nodiscard]] std::uint64_t get_initial_term() const { return initial_term_; }
  [[nodiscard]] std::uint64_t get_durable_revision() const override { return durable_revision_; }
  void set_durability_observer(std::function<void()> on_change) override {
    on_durable_ = std::move(on_change);
  }
  [[nodiscard]] std::string describe_failure() const override;

  void record_batch(const wire::LogBatch& batch) override;
  void record_head(const wire::LogPosition& head, const wire::RestoreList& restores) override;
  void record_missing_positions(const std::vector<wire::LogPosition>& positions) override;
  void record_groups(const wire::StoredLeaseGroups& groups) override;
  void record_direct_overrides(const wire::DirectOverrideList& list) override;
  // Also syncs the record and retries failed writes, so call it periodically.
  void record_progress(RecordedProgress progress);

 private:
  struct Update {
    std::vector<RecordedWrite> writes;
    std::optional<wire::RecordedState> state;
    std::optional<RecordedProgress> progress;
  };

  void read_initial_state();
  // These require mutex_.
  void request_write();
  void request_state_write();

  [[nodiscard]] bool is_write_stalled() const;
  void run_writer(const std::stop_token& stop_token);
  // These return false after an I/O error.
  [[nodiscard]] bool write_marker(const wire::LogPosition& position);
  [[nodiscard]] bool write_record(Update& update);

  EventLoop& loop_;
  InitialState initial_state_;
  std::uint64_t initial_term_ = 0;
  std::function<void()> on_durable_;
  prometheus::Counter& dropped_counter_;
  std::atomic<std::uint64_t> durable_revision_ = 0;
  std::atomic<bool> is_marker_failing_ = false;
  std::atomic<bool> is_record_failing_ = false;

  // Both are used by the writer.
  std::optional<RevisionMarker> marker_;  // Absent while the directory cannot be listed.
  RecoveringFile<ChangeRecord> record_;

  mutable std::mutex mutex_;
  std::condition_variable_any has_work_;
  bool is_write_requested_ = false;
  wire::LogPosition position_;
  std::vector<RecordedWrite> queued_writes_;
  std::optional<RecordedProgress> queued_progress_;
  wire::RecordedState state_;
  bool has_state_changed_ = false;
  std::optional<TimePoint> write_start_time_;  // Set while the writer uses the disk.
  std::jthread writer_;
};

}  // namespace privacy_relay::backup
