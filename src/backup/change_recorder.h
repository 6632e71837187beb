#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "backup/change_record.h"
#include "backup/revision_marker.h"
#include "base/metrics.h"
#include "database/recovering_file.h"
#include "protocol/registry.pb.h"

namespace privacy_relay::backup {

// Writes a controller's ChangeRecord on a background thread. A slow or full disk never delays the controller:
// writes wait in a bounded queue, and the RevisionMarker lets a restore find those that were never written.
class ChangeRecorder {
 public:
  ChangeRecorder(const std::filesystem::path& path, const Metrics& metrics);

  // The highest revision that the record or its marker had at startup.
  [[nodiscard]] std::uint64_t get_initial_revision() const { return initial_revision_; }
  [[nodiscard]] std::uint64_t get_initial_term() const { return initial_term_; }

  void record_batch(const wire::LogBatch& batch);
  // Also syncs the record, so call it periodically.
  void record_progress(RecordedProgress progress);

 private:
  void run_writer(const std::stop_token& stop_token);

  // Both are used by the writer.
  RevisionMarker marker_;
  RecoveringFile<ChangeRecord> record_;
  std::uint64_t initial_revision_;
  std::uint64_t initial_term_ = 0;
  prometheus::Counter& dropped_counter_;

  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::vector<RecordedWrite> queued_writes_;
  std::optional<RecordedProgress> queued_progress_;
  std::jthread writer_;
};

}  // namespace privacy_relay::backup
