#include "controller/streams/history_eraser.h"

#include "controller/streams/record_changes.h"

namespace privacy_relay::controller {
namespace {

// After the deletion, and after the creator's last stream. A subscriber retries its lookup for this long.
constexpr Duration kErasureDelay = 60s;
constexpr Duration kTickPeriod = 1s;
constexpr std::size_t kMaxErasuresPerTick = 500;

bool is_history_in_use(const wire::StreamRecord& record, std::uint64_t time_ms) {
  return get_open_stream(record) != StreamId{} ||
         std::ranges::any_of(record.streams(), [time_ms](const wire::RecordedStream& stream) {
           return stream.end_time_ms() + kErasureDelay / 1ms > time_ms;
         });
}

}  // namespace

HistoryEraser::HistoryEraser(Runtime& runtime, const registry::Registry& registry, StreamRecords& records)
    : runtime_(runtime),
      registry_(registry),
      records_(records),
      timer_(runtime, kTickPeriod, [this] { erase_due_histories(); }) {}

void HistoryEraser::add_creator(CreatorId creator) {
  if (creators_.insert(creator).second) {
    due_times_.emplace_back(runtime_.now() + kErasureDelay, creator);
  }
}

void HistoryEraser::erase_due_histories() {
  for (std::size_t count = 0;
       count < kMaxErasuresPerTick && !due_times_.empty() && due_times_.front().first <= runtime_.now();
       ++count) {
    const CreatorId creator = due_times_.front().second;
    due_times_.pop_front();
    creators_.erase(creator);
    if (records_.is_foreign(creator)) {
      continue;
    }
    if (const wire::FaceRecord* face = registry_.find_record(creator);
        face != nullptr && !face->reference().empty()) {
      continue;  // The creator has registered again.
    }
    records_.update_record(
        creator,
        [](wire::StreamRecord& record, std::uint64_t time_ms) {
          if (!is_history_in_use(record, time_ms)) {
            erase_history(record);
          }
        },
        [this, creator](const wire::StreamRecord* record) {
          const auto has_time = [](const wire::RecordedStream& stream) {
            return stream.start_time_ms() != 0 || stream.end_time_ms() != 0;
          };
          if (record == nullptr || std::ranges::any_of(record->streams(), has_time)) {
            add_creator(creator);
          }
        });
  }
}

}  // namespace privacy_relay::controller
