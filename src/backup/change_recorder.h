#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "backup/change_record.h"
#include "base/metrics.h"
#include "protocol/registry.pb.h"

namespace privacy_relay::backup {

// Writes a controller's ChangeRecord on a background thread. A slow or full disk never delays the controller:
// writes are dropped and counted, and a restore finds the gap.
class ChangeRecorder {
 public:
  // Throws std::runtime_error if the file cannot be opened.
  ChangeRecorder(std::filesystem::path path, const Metrics& metrics);

  // The highest revision that the record had at startup.
  [[nodiscard]] std::uint64_t get_initial_revision() const { return initial_revision_; }

  void record_batch(const wire::LogBatch& batch);
  // Also syncs the record, so call it periodically.
  void record_progress(RecordedProgress progress);

 private:
  void run_writer(const std::stop_token& stop_token);

  std::filesystem::path path_;
  std::optional<ChangeRecord> record_;  // Used by the writer; empty after an error.
  std::uint64_t initial_revision_;
  prometheus::Counter& dropped_counter_;

  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::vector<RecordedWrite> queued_writes_;
  std::optional<RecordedProgress> queued_progress_;
  std::jthread writer_;
};

}  // namespace privacy_relay::backup
