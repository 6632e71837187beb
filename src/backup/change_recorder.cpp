#include "backup/change_recorder.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "protocol/direct_overrides.h"

namespace privacy_relay::backup {
namespace {

constexpr std::size_t kMaxQueuedWrites = 200'000;

}  // namespace

ChangeRecorder::ChangeRecorder(std::filesystem::path path, const Metrics& metrics)
    : path_(std::move(path)),
      record_(path_),
      initial_revision_(record_->read_progress().revision),
      dropped_counter_(metrics.add_counter("change_record_dropped_writes_total",
                                           "Writes that are missing from this controller's change record.")),
      writer_([this](const std::stop_token& stop_token) { run_writer(stop_token); }) {}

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

// After a stop request it still writes what is queued.
void ChangeRecorder::run_writer(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop_token, [this] { return !queued_writes_.empty() || queued_progress_; })) {
    const std::vector<RecordedWrite> writes = std::exchange(queued_writes_, {});
    const std::optional<RecordedProgress> progress = std::exchange(queued_progress_, {});
    lock.unlock();
    try {
      if (!record_) {
        record_.emplace(path_);
      }
      record_->append_writes(writes, progress.value_or(RecordedProgress{}));
      if (progress) {
        record_->sync();
      }
    } catch (const std::runtime_error& error) {
      spdlog::error("the change record lacks {} writes: {}", writes.size(), error.what());
      dropped_counter_.Increment(static_cast<double>(writes.size()));
      record_.reset();  // Closing the file rolls the transaction back.
    }
    lock.lock();
  }
}

}  // namespace privacy_relay::backup
