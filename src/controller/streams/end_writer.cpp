#include "controller/streams/end_writer.h"

#include "controller/streams/record_changes.h"

namespace privacy_relay::controller {
namespace {

constexpr Duration kTickPeriod = 50ms;
// Before a follower writes, and after a failed write. The leader needs as long if 40,000 streams end
// together.
constexpr Duration kWriteDelay = 1s;
constexpr std::size_t kMaxPendingEndCount = 200'000;
constexpr std::size_t kMaxCallbacksPerEnd = 4;

}  // namespace

EndWriter::EndWriter(Runtime& runtime, StreamRecords& records, std::function<bool()> is_leader,
                     const Metrics& metrics)
    : runtime_(runtime),
      records_(records),
      is_leader_(std::move(is_leader)),
      pending_gauge_(metrics.add_gauge("unstored_stream_ends", "Stream ends that wait for the store.")),
      timer_(runtime, kTickPeriod, [this] { write_due_ends(); }) {}

void EndWriter::add_end(const wire::StreamEnd& end, EndCallback on_stored) {
  const StreamId stream{end.stream_id()};
  if (is_canary_id(CreatorId{end.creator_id()}) ||
      (pending_ends_.size() >= kMaxPendingEndCount && !is_pending(stream))) {
    return;
  }
  const auto [entry, is_new] = pending_ends_.try_emplace(
      stream, PendingEnd{end, static_cast<std::uint64_t>(runtime_.get_wall_time() / 1ms)});
  std::vector<EndCallback>& callbacks = entry->second.callbacks;
  if (callbacks.size() == kMaxCallbacksPerEnd) {
    callbacks.erase(callbacks.begin());
  }
  callbacks.push_back(std::move(on_stored));
  if (is_new && is_leader_()) {
    write_end(stream);
  } else if (is_new) {
    delay_end(stream);
  }
}

void EndWriter::write_end(StreamId stream) {
  const PendingEnd& pending = pending_ends_.at(stream);
  records_.update_record(
      CreatorId{pending.end.creator_id()},
      [end = pending.end, time_ms = pending.report_time_ms](wire::StreamRecord& record, std::uint64_t) {
        end_stream(record, end, time_ms);
      },
      [this, stream](const wire::StreamRecord* record) {
        if (!records_.is_served(CreatorId{pending_ends_.at(stream).end.creator_id()})) {
          pending_ends_.erase(stream);  // The publisher reports it to the shard's next cell.
          return;
        }
        if (record == nullptr) {
          delay_end(stream);
          return;
        }
        PendingEnd stored = std::move(pending_ends_.extract(stream).mapped());
        if (const wire::RecordedStream* recorded = find_recorded_stream(*record, stream)) {
          stored.end.set_end_sequence(recorded->frame_count());
        }
        for (const EndCallback& on_stored : stored.callbacks) {
          on_stored(stored.end);
        }
      });
}

void EndWriter::delay_end(StreamId stream) {
  delayed_ends_.emplace_back(runtime_.now() + kWriteDelay, stream);
}

void EndWriter::write_due_ends() {
  while (!delayed_ends_.empty() && delayed_ends_.front().first <= runtime_.now()) {
    const StreamId stream = delayed_ends_.front().second;
    delayed_ends_.pop_front();
    write_end(stream);
  }
  pending_gauge_.Set(static_cast<double>(pending_ends_.size()));
}

}  // namespace privacy_relay::controller
