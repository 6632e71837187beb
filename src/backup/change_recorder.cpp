#include "backup/change_recorder.h"

#include <algorithm>
#include <utility>

#include "protocol/direct_overrides.h"

namespace privacy_relay::backup {
namespace {

constexpr std::size_t kMaxQueuedWrites = 200'000;

}  // namespace

ChangeRecorder::ChangeRecorder(const std::filesystem::path& path, const Metrics& metrics)
    : marker_(path),
      record_(path, metrics.add_gauge("change_record_file_failed",
                                      "1 if the change record is unwritable, or was found damaged.")),
      initial_revision_(marker_.get_revision()),
      dropped_counter_(metrics.add_counter("change_record_dropped_writes_total",
                                           "Writes that are missing from this controller's change record.")) {
  record_.try_operation([this](ChangeRecord& record) {
    initial_revision_ = std::max(initial_revision_, record.read_progress().revision);
    initial_term_ = record.read_progress().term;
  });
  writer_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
}

void ChangeRecorder::record_batch(const wire::LogBatch& batch) {
  const std::scoped_lock lock(mutex_);
  if (queued_writes_.size() >= kMaxQueuedWrites) {
    dropped_counter_.Increment(batch.records_size());
    return;
  }
  for (const wire::FaceRecord& record : batch.records()) {
    const bool has_overrides = CreatorId{record.creator_id()} == kOverridesRecordId;
    queued_writes_.push_back({record.creator_id(), record.version(), record.reference().empty(),
                              has_overrides ? record.reference() : ""});
  }
  has_work_.notify_one();
}

void ChangeRecorder::record_progress(RecordedProgress progress) {
  const std::scoped_lock lock(mutex_);
  queued_progress_ = progress;
  has_work_.notify_one();
}

// After a stop request it still writes what is queued. Failed writes are repeated with the next batch or
// progress.
void ChangeRecorder::run_writer(const std::stop_token& stop_token) {
  std::vector<RecordedWrite> writes;
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop_token, [this] { return !queued_writes_.empty() || queued_progress_; })) {
    std::ranges::move(std::exchange(queued_writes_, {}), std::back_inserter(writes));
    const bool needs_sync = queued_progress_.has_value();
    const RecordedProgress progress = std::exchange(queued_progress_, {}).value_or(RecordedProgress{});
    lock.unlock();
    try {
      marker_.raise_revision(std::max(progress.revision, writes.empty() ? 0 : writes.back().version));
    } catch (const std::runtime_error& error) {
      spdlog::error("cannot update the revision marker: {}", error.what());
    }
    const bool is_written = record_.try_operation([&](ChangeRecord& record) {
      if (marker_.get_revision() > 0 && !record.requires_marker()) {
        record.set_requires_marker();
      }
      record.append_writes(writes, progress);
      writes.clear();
      if (needs_sync) {
        record.sync();
      }
    });
    if (!is_written) {
      record_.close_file();  // Rolls the transaction back.
    }
    if (writes.size() >= kMaxQueuedWrites) {
      dropped_counter_.Increment(static_cast<double>(writes.size()));
      writes.clear();
    }
    lock.lock();
  }
}

}  // namespace privacy_relay::backup
