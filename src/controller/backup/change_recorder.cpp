#include "controller/backup/change_recorder.h"

#include <algorithm>
#include <utility>

#include "controller/backup/person_digests.h"
#include "controller/registry/store_format.h"
#include "foundation/base/write_file.h"
#include "protocol/direct_overrides.h"

namespace privacy_relay::backup {
namespace {

constexpr std::size_t kMaxQueuedWrites = 200'000;

}  // namespace

ChangeRecorder::ChangeRecorder(EventLoop& loop, const std::filesystem::path& path, const Metrics& metrics)
    : loop_(loop),
      dropped_counter_(metrics.add_counter("change_record_dropped_writes_total",
                                           "Writes that are missing from this controller's change record.")),
      record_(path, metrics.add_gauge("change_record_file_failed",
                                      "1 if the change record is unwritable, or was found damaged.")) {
  read_initial_state();
  state_ = initial_state_.state;
  writer_ = std::jthread([this](const std::stop_token& stop_token) { run_writer(stop_token); });
}

void ChangeRecorder::read_initial_state() {
  if (write_marker({})) {
    position_ = marker_->get_position();
    durable_revision_ = position_.revision();
  }
  RecordSummary summary;
  try {
    // On a full disk, SQLite can open the record only for reading.
    if (std::filesystem::exists(record_.get_path())) {
      summary = ChangeRecord(record_.get_path(), Database::Access::kReadOnly).read_summary();
    }
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot read the change record: {}", error.what());
  }
  is_record_failing_ =
      !record_.try_operation([&summary](ChangeRecord& record) { summary = record.read_summary(); });
  initial_term_ = summary.progress.term;
  initial_state_.state = summary.state;
  initial_state_.positions = summary.list_positions();
  initial_state_.positions.push_back(position_);
  if (summary.state.has_first_revision() || summary.progress.revision > 0 || position_.revision() > 0) {
    initial_state_.last_write_revision =
        summary.revision_ranges.empty() ? 0 : summary.revision_ranges.rbegin()->second;
  }
}

bool ChangeRecorder::is_write_stalled() const {
  const std::scoped_lock lock(mutex_);
  return write_start_time_ && read_boot_clock() > *write_start_time_ + kStalledWriteDuration;
}

std::string ChangeRecorder::describe_failure() const {
  if (is_marker_failing_) {
    return "it confirms no write, because it cannot write the revision marker in its state_directory";
  }
  if (is_write_stalled()) {
    return "it confirms no write, because the disk of its state_directory does not respond";
  }
  return is_record_failing_ ? "it cannot write the change record in its state_directory" : "";
}

void ChangeRecorder::record_batch(const wire::LogBatch& batch) {
  const std::scoped_lock lock(mutex_);
  position_ = registry::get_end_position(batch);
  request_write();
  if (queued_writes_.size() >= kMaxQueuedWrites) {
    dropped_counter_.Increment(batch.records_size());
    return;
  }
  std::uint64_t previous_revision = batch.previous().revision();
  for (const wire::FaceRecord& record : batch.records()) {
    const std::uint64_t revision = registry::get_record_revision(record);
    const bool has_overrides = CreatorId{record.creator_id()} == kOverridesRecordId;
    queued_writes_.push_back({record.creator_id(), revision, record.reference().empty(),
                              has_overrides ? record.reference() : compute_person_digests(record.reference()),
                              batch.history_id(), record.is_imported(),
                              revision - std::exchange(previous_revision, revision) - 1});
  }
}

void ChangeRecorder::record_head(const wire::LogPosition& head, const wire::RestoreList& restores) {
  const std::scoped_lock lock(mutex_);
  position_ = head;
  if (!initial_state_.last_write_revision && !state_.has_first_revision()) {
    state_.set_first_revision(head.revision());
  }
  registry::merge_restores(restores, *state_.mutable_restores());
  request_state_write();
}

void ChangeRecorder::record_missing_positions(const std::vector<wire::LogPosition>& positions) {
  const std::scoped_lock lock(mutex_);
  const auto serialize = [](const wire::LogPosition& position) { return position.SerializeAsString(); };
  if (!std::ranges::equal(positions, state_.missing_positions(), {}, serialize, serialize)) {
    state_.mutable_missing_positions()->Assign(positions.begin(), positions.end());
    request_state_write();
  }
}

void ChangeRecorder::record_groups(const wire::StoredLeaseGroups& groups) {
  const std::scoped_lock lock(mutex_);
  *state_.mutable_groups() = groups;
  request_state_write();
}

void ChangeRecorder::record_direct_overrides(const wire::DirectOverrideList& list) {
  const std::scoped_lock lock(mutex_);
  *state_.mutable_direct_overrides() = list;
  request_state_write();
}

void ChangeRecorder::record_progress(RecordedProgress progress) {
  record_.set_stalled(is_write_stalled());
  const std::scoped_lock lock(mutex_);
  queued_progress_ = progress;
  request_write();
}

void ChangeRecorder::request_write() {
  is_write_requested_ = true;
  has_work_.notify_one();
}

void ChangeRecorder::request_state_write() {
  has_state_changed_ = true;
  request_write();
}

// After a stop request it still writes what is queued.
void ChangeRecorder::run_writer(const std::stop_token& stop_token) {
  Update update;
  std::unique_lock lock(mutex_);
  while (has_work_.wait(lock, stop_token, [this] { return is_write_requested_; })) {
    is_write_requested_ = false;
    std::ranges::move(std::exchange(queued_writes_, {}), std::back_inserter(update.writes));
    update.progress = std::exchange(queued_progress_, {});
    // A retry of every queued write with each batch would delay the marker.
    const bool is_record_due = !is_record_failing_ || update.progress;
    // A damaged record is replaced by one without the state.
    if (is_record_due && (std::exchange(has_state_changed_, false) || is_record_failing_)) {
      update.state = state_;
    }
    const wire::LogPosition position = position_;
    write_start_time_ = read_boot_clock();
    lock.unlock();

    const bool is_marked = write_marker(position);
    bool is_written = is_record_due && write_record(update);
    if (is_marked && durable_revision_.exchange(marker_->get_revision()) < marker_->get_revision()) {
      loop_.post([this] { on_durable_(); });
    }
    if (is_written && update.progress) {
      is_written = record_.try_operation([](ChangeRecord& record) { record.sync(); });
    }
    if (!is_written) {
      record_.close_file();  // Rolls the transaction back.
    }
    is_record_failing_ = !is_written;
    if (update.writes.size() >= kMaxQueuedWrites) {
      dropped_counter_.Increment(static_cast<double>(update.writes.size()));
      update.writes.clear();
    }

    lock.lock();
    write_start_time_.reset();
  }
}

bool ChangeRecorder::write_marker(const wire::LogPosition& position) {
  try {
    if (!marker_) {
      marker_.emplace(record_.get_path());
    }
    marker_->raise_position(position);
    is_marker_failing_ = false;
  } catch (const std::runtime_error& error) {
    if (!is_marker_failing_.exchange(true)) {
      spdlog::error("cannot update the revision marker: {}", error.what());
    }
  }
  return !is_marker_failing_;
}

bool ChangeRecorder::write_record(Update& update) {
  return record_.try_operation([&](ChangeRecord& record) {
    if (marker_ && marker_->get_revision() > 0 && !record.requires_marker()) {
      record.set_requires_marker();
    }
    if (update.state) {
      record.write_state(*update.state);
      update.state.reset();
    }
    record.append_writes(update.writes, update.progress.value_or(RecordedProgress{}));
    update.writes.clear();
  });
}

}  // namespace privacy_relay::backup
