#include "app/bench/write_load.h"

#include <algorithm>

namespace privacy_relay::bench {
namespace {

constexpr Duration kRetryDelay = 100ms;
// Over all shards.
constexpr std::uint32_t kConcurrentReadCount = 64;
// Besides every creator that wrote or streamed, about this many others are read back.
constexpr std::uint32_t kSampledCreatorCount = 1000;

}  // namespace

WriteLoad::WriteLoad(LoadContext& context, const LoadPlan& plan, FaceApi& faces)
    : context_(context),
      plan_(plan),
      faces_(faces),
      timer_(context.runtime.create_timer([this] { handle_timer(); })) {
  timer_->arm_at(context_.options.start_time);
}

void WriteLoad::handle_timer() {
  const Duration now = context_.get_elapsed_time();
  for (; next_write_index_ < plan_.writes.size(); ++next_write_index_) {
    const PlannedWrite& write = plan_.writes[next_write_index_];
    if (!context_.owns_shard_key(plan_.shard_keys[write.creator_index])) {
      continue;
    }
    if (write.time > now) {
      timer_->arm_at(context_.options.start_time + write.time);
      return;
    }
    Writer& writer = writers_[write.creator_index];
    writer.queue.push_back(&write);
    if (writer.queue.size() == 1) {
      begin_write(write.creator_index);
    }
  }
  // Reads would compete with the last measured frames.
  const Duration read_back_time = context_.scenario.duration + 2 * kMaxFrameDelay;
  if (now < read_back_time) {
    timer_->arm_at(context_.options.start_time + read_back_time);
  } else {
    start_read_back();
  }
}

void WriteLoad::begin_write(std::uint32_t creator_index) {
  context_.get_history(creator_index).begin_write(writers_[creator_index].queue.front()->is_deletion);
  send_write(creator_index);
}

void WriteLoad::send_write(std::uint32_t creator_index) {
  const CreatorHistory& history = context_.get_history(creator_index);
  faces_.write_face(get_creator_id(creator_index), history.get_reference(history.get_last_index()),
                    writers_[creator_index].version, [this, creator_index](const FaceResult& result) {
                      handle_write_result(creator_index, result);
                    });
}

void WriteLoad::handle_write_result(std::uint32_t creator_index, const FaceResult& result) {
  if (has_read_back_started_) {
    return;  // The history is frozen; it permits either outcome of this write.
  }
  Writer& writer = writers_[creator_index];
  if (result.status == FaceStatus::kOk || result.status == FaceStatus::kConflict) {
    // This shard is the creator's only writer, so a version can only be lower if a write was lost.
    context_.statistics.violations.lost_writes += writer.version && result.version < *writer.version ? 1 : 0;
    writer.version = result.version;
  }
  if (result.status != FaceStatus::kOk) {
    context_.statistics.record_error(result.status == FaceStatus::kConflict ? "write: conflict"
                                                                            : "write: failed");
    writer.retry_timer = context_.runtime.create_timer([this, creator_index] { send_write(creator_index); });
    writer.retry_timer->arm_at(context_.runtime.now() + kRetryDelay);
    return;
  }
  context_.get_history(creator_index).acknowledge_write();
  record_write_time(*writer.queue.front());
  context_.statistics.acknowledged_writes += writer.queue.front()->time >= context_.scenario.warmup ? 1 : 0;
  writer.queue.pop_front();
  if (!writer.queue.empty()) {
    begin_write(creator_index);
  }
}

void WriteLoad::record_write_time(const PlannedWrite& write) {
  if (write.time >= context_.scenario.warmup) {
    context_.statistics.write_time.record_duration(context_.get_elapsed_time() - write.time);
  }
}

void WriteLoad::start_read_back() {
  has_read_back_started_ = true;
  for (auto& [creator_index, writer] : writers_) {
    writer.retry_timer.reset();
    context_.statistics.details["unacknowledged_writes"] += writer.queue.size();
    for (const PlannedWrite* write : writer.queue) {
      record_write_time(*write);  // A lower bound.
    }
  }
  const std::uint32_t stride = std::max(1U, plan_.get_creator_count() / kSampledCreatorCount);
  for (std::uint32_t index = 0; index < plan_.get_creator_count(); ++index) {
    if (context_.owns_shard_key(plan_.shard_keys[index]) &&
        (index % stride == 0 || context_.histories.contains(index))) {
      unread_creators_.push_back(index);
    }
  }
  send_reads();
}

void WriteLoad::send_reads() {
  const std::uint32_t max_read_count = std::max(1U, kConcurrentReadCount / context_.options.shard_count);
  while (!unread_creators_.empty() && active_read_count_ < max_read_count) {
    const std::uint32_t creator_index = unread_creators_.back();
    unread_creators_.pop_back();
    ++active_read_count_;
    faces_.read_face(get_creator_id(creator_index), [this, creator_index](const FaceResult& result) {
      --active_read_count_;
      handle_read_result(creator_index, result);
      send_reads();
    });
  }
}

void WriteLoad::handle_read_result(std::uint32_t creator_index, const FaceResult& result) {
  LoadStatistics& statistics = context_.statistics;
  if (result.status != FaceStatus::kOk) {
    statistics.record_error("read-back: " + result.error);
    statistics.violations.unreadable_creators += 1 + unread_creators_.size();
    unread_creators_.clear();
    return;
  }
  ++statistics.details["read_back_creators"];
  const CreatorHistory& history = context_.get_history(creator_index);
  if (result.reference != history.get_reference(history.get_acknowledged_index()) &&
      result.reference != history.get_reference(history.get_last_index())) {
    ++statistics.violations.lost_writes;
  }
}

}  // namespace privacy_relay::bench
