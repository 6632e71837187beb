#include "controller/admission/stream_end_backup.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace privacy_relay {
namespace {

constexpr Duration kTickPeriod = 50ms;
// Limits the store's additional load to about 90 KB/s.
constexpr Duration kMinRequestInterval = 500ms;

}  // namespace

StreamEndBackup::StreamEndBackup(Runtime& runtime, Store& store, Callbacks callbacks, const Metrics& metrics)
    : runtime_(runtime),
      store_(store),
      callbacks_(std::move(callbacks)),
      write_counter_(
          metrics.add_counter("stream_end_backup_writes_total", "Writes of stream ends to the store.")),
      failure_counter_(metrics.add_counter("stream_end_backup_failures_total",
                                           "Failed reads and writes of the stream ends in the store.")),
      tick_timer_(runtime, kTickPeriod, [this] { on_tick(); }) {}

void StreamEndBackup::add_end(const wire::StreamEnd& end) {
  has_unwritten_ends_ = append_end(end) || has_unwritten_ends_;
}

bool StreamEndBackup::append_end(const wire::StreamEnd& end) {
  if (std::any_of(ends_.rbegin(), ends_.rend(),
                  [&](const wire::StreamEnd& known) { return known.stream_id() == end.stream_id(); })) {
    return false;
  }
  if (ends_.size() == kMaxEndCount) {
    ends_.pop_front();
  }
  ends_.push_back(end);
  return true;
}

void StreamEndBackup::on_tick() {
  const bool is_request_due = !is_restored_ || (has_unwritten_ends_ && callbacks_.is_leader());
  if (!is_request_due || is_request_pending_ || runtime_.now() < next_request_time_) {
    return;
  }
  is_request_pending_ = true;
  next_request_time_ = runtime_.now() + kMinRequestInterval;
  if (is_restored_) {
    write_ends();
  } else {
    read_ends();
  }
}

// A stale read only lacks some ends: the end of a stream never changes.
void StreamEndBackup::read_ends() {
  store_.execute({.reads = {{.begin_key = kStoreKey}}}, [this](const StoreResult& result) {
    is_request_pending_ = false;
    if (!result.error.empty()) {
      failure_counter_.Increment();
      return;
    }
    is_restored_ = true;
    wire::StreamEnds stored;
    if (!result.ranges.at(0).empty() && !stored.ParseFromString(result.ranges.at(0).front().value)) {
      failure_counter_.Increment();
      spdlog::error("the store key {} does not hold a StreamEnds message, and will be replaced", kStoreKey);
      return;
    }
    const std::deque<wire::StreamEnd> newer_ends = std::exchange(ends_, {});
    for (const wire::StreamEnd& end : stored.ends()) {
      append_end(end);
      callbacks_.on_restored(end);
    }
    for (const wire::StreamEnd& end : newer_ends) {
      append_end(end);
    }
  });
}

void StreamEndBackup::write_ends() {
  has_unwritten_ends_ = false;
  wire::StreamEnds message;
  message.mutable_ends()->Add(ends_.begin(), ends_.end());
  store_.execute({.puts = {{kStoreKey, message.SerializeAsString()}}}, [this](const StoreResult& result) {
    is_request_pending_ = false;
    if (result.error.empty()) {
      write_counter_.Increment();
    } else {
      failure_counter_.Increment();
      has_unwritten_ends_ = true;
    }
  });
}

}  // namespace privacy_relay
