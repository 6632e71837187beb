#include "controller/admission/stream_end_log.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <utility>

namespace privacy_relay::controller {
namespace {

// Also the shortest time between two appends.
constexpr Duration kTickPeriod = 50ms;
constexpr Duration kPollPeriod = 1s;
// After this time a follower appends an end itself. The leader needs 2 s if 40,000 streams end together.
constexpr Duration kLeaderAppendTimeout = 2s;
// 23 KB. At one append in each tick, 40,000 ends take 2 s and delay no renewal of the leader's term.
constexpr int kMaxBatchEndCount = 1000;
// At least 13 minutes of appends.
constexpr std::size_t kMaxBatchCount = 16'384;
// A restarted controller reads a full log in 16 ticks. kMaxEndCount bounds the size of a response.
constexpr std::int64_t kMaxBatchesPerRead = 1024;
constexpr std::size_t kMaxCallbacksPerEnd = 4;
constexpr int kMaxListedEndCount = 64;

std::string get_next_key(const std::string& key) {
  std::uint64_t index = 0;
  const bool has_index = absl::SimpleHexAtoi(key.substr(key.rfind('/') + 1), &index);
  return fmt::format("{}/{:016x}", StreamEndLog::kKeyPrefix, has_index ? index + 1 : 0);
}

}  // namespace

StreamEndLog::StreamEndLog(Runtime& runtime, store::Store& store, Callbacks callbacks, const Metrics& metrics)
    : runtime_(runtime),
      store_(store),
      callbacks_(std::move(callbacks)),
      size_gauge_(metrics.add_gauge("recorded_stream_ends", "Ended streams whose frame count is known.")),
      unstored_gauge_(metrics.add_gauge("unstored_stream_ends", "Stream ends that wait for the store.")),
      tick_timer_(runtime, kTickPeriod, [this] { send_request(); }) {}

void StreamEndLog::add_end(const wire::StreamEnd& end, EndCallback on_stored) {
  const StreamId stream{end.stream_id()};
  if (!insert_entry(end) && !unstored_ends_.contains(stream)) {
    on_stored(get_end(stream));
    return;
  }
  std::vector<EndCallback>& callbacks = unstored_ends_[stream];
  if (callbacks.size() == kMaxCallbacksPerEnd) {
    callbacks.erase(callbacks.begin());
  }
  callbacks.push_back(std::move(on_stored));
}

const StreamEndLog::Entry* StreamEndLog::find_end(StreamId stream, CreatorId creator) const {
  const auto entry = entries_.find(stream);
  return entry != entries_.end() && entry->second.creator == creator ? &entry->second : nullptr;
}

bool StreamEndLog::has_end_from(StreamId stream, CreatorId creator) const {
  const auto entry = ends_by_creator_.lower_bound({creator, stream});
  return find_end(stream, creator) != nullptr || (entry != ends_by_creator_.end() && entry->first == creator);
}

std::vector<StreamId> StreamEndLog::list_newest_ends(CreatorId creator) const {
  std::vector<StreamId> streams;
  auto entry = std::make_reverse_iterator(ends_by_creator_.upper_bound({creator, StreamId{UINT64_MAX}}));
  for (int count = 0;
       count < kMaxListedEndCount && entry != ends_by_creator_.rend() && entry->first == creator;
       ++count, ++entry) {
    if (entries_.at(entry->second).end_sequence != SequenceNumber{}) {
      streams.push_back(entry->second);
    }
  }
  return streams;
}

void StreamEndLog::add_replacement(StreamId stream, CreatorId creator) {
  if (insert_replacement(stream, creator)) {
    unstored_replacements_.emplace(creator, stream);
  }
}

void StreamEndLog::add_replacements(const wire::StreamEnds& ends) {
  for (const wire::StreamEnds::Replacement& replacement : ends.replacements()) {
    add_replacement(StreamId{replacement.stream_id()}, CreatorId{replacement.creator_id()});
  }
}

void StreamEndLog::list_unstored_replacements(
    int max_count, google::protobuf::RepeatedPtrField<wire::StreamEnds::Replacement>& output) const {
  for (auto entry = unstored_replacements_.begin();
       entry != unstored_replacements_.end() && output.size() < max_count; ++entry) {
    wire::StreamEnds::Replacement& replacement = *output.Add();
    replacement.set_creator_id(to_integer(entry->first));
    replacement.set_stream_id(to_integer(entry->second));
  }
}

StreamId StreamEndLog::get_replacement(CreatorId creator) const {
  const auto entry = std::make_reverse_iterator(replacements_.upper_bound({creator, StreamId{UINT64_MAX}}));
  return entry != replacements_.rend() && entry->first == creator ? entry->second : StreamId{};
}

StreamId StreamEndLog::find_next_opened_stream(CreatorId creator, StreamId previous_stream) const {
  auto entry = replacements_.upper_bound({creator, previous_stream});
  for (int count = 0; entry != replacements_.end() && entry->first == creator; ++count, ++entry) {
    const Entry* end = find_end(entry->second, creator);
    if (end == nullptr || end->end_sequence != SequenceNumber{} || count == kMaxListedEndCount) {
      return entry->second;
    }
  }
  return StreamId{};
}

bool StreamEndLog::insert_replacement(StreamId stream, CreatorId creator) {
  if (!replacements_.emplace(creator, stream).second) {
    return false;
  }
  replacement_order_.emplace_back(creator, stream);
  if (replacement_order_.size() > kMaxEndCount) {
    const auto oldest = replacement_order_.front();
    replacement_order_.pop_front();
    unstored_replacements_.erase(oldest);
    replacements_.erase(oldest);
  }
  return true;
}

bool StreamEndLog::insert_entry(const wire::StreamEnd& end) {
  const StreamId stream{end.stream_id()};
  const Entry entry{CreatorId{end.creator_id()}, SequenceNumber{end.end_sequence()}, runtime_.now()};
  if (!entries_.try_emplace(stream, entry).second) {
    return false;
  }
  order_.push_back(stream);
  if (!end.may_be_unopened()) {
    ends_by_creator_.emplace(entry.creator, stream);
  }
  if (order_.size() > kMaxEndCount) {
    ends_by_creator_.erase({entries_.at(order_.front()).creator, order_.front()});
    entries_.erase(order_.front());
    unstored_ends_.erase(order_.front());
    order_.pop_front();
  }
  callbacks_.on_new_end(stream);
  return true;
}

wire::StreamEnd StreamEndLog::get_end(StreamId stream) const {
  const Entry& entry = entries_.at(stream);
  wire::StreamEnd end;
  end.set_stream_id(to_integer(stream));
  end.set_creator_id(to_integer(entry.creator));
  end.set_end_sequence(to_integer(entry.end_sequence));
  end.set_may_be_unopened(!ends_by_creator_.contains({entry.creator, stream}));
  return end;
}

// Every request reads the batches after the last known one. That is how an append is confirmed, also one
// whose own result was lost.
void StreamEndLog::send_request() {
  size_gauge_.Set(static_cast<double>(order_.size()));
  unstored_gauge_.Set(static_cast<double>(unstored_ends_.size()));
  // The first reading needs no verification, because a leader needs the ends at once. An unverified store's
  // positions are discarded.
  if (!is_request_pending_ &&
      !std::exchange(was_store_verified_, callbacks_.is_store_verified(TimePoint::min())) &&
      was_store_verified_) {
    restart_reading();
  }
  const bool is_poll_due = runtime_.now() - request_time_ >= kPollPeriod;
  // A follower may have the only copy of a replacement, or of an end on a relay that is cut off from the
  // leader.
  const bool is_append =
      has_read_log_ &&
      (callbacks_.is_leader() ? !(unstored_ends_.empty() && unstored_replacements_.empty())
                              : has_overdue_end() || (is_poll_due && !unstored_replacements_.empty()));
  if (is_request_pending_ ||
      (has_read_log_ && !((is_append || is_poll_due) && callbacks_.is_store_verified(rollback_time_)))) {
    return;
  }
  store::StoreTransaction transaction{
      .reads = {{.begin_key = batches_.empty() ? kKeyPrefix : get_next_key(batches_.back().key),
                 .end_key = fmt::format("{}0", kKeyPrefix),  // '0' follows '/'.
                 .limit = kMaxBatchesPerRead}}};
  if (is_append) {
    add_append(transaction);
  }
  is_request_pending_ = true;
  request_time_ = runtime_.now();
  store_.execute(std::move(transaction),
                 [this, is_append](const store::StoreResult& result) { handle_result(result, is_append); });
}

void StreamEndLog::restart_reading() {
  batches_.clear();
  stored_end_count_ = 0;
  has_read_log_ = false;
}

// An end counts as overdue only after a read has shown that the leader has not stored it.
bool StreamEndLog::has_overdue_end() const {
  return std::ranges::any_of(unstored_ends_, [this](const auto& entry) {
    return read_time_ - entries_.at(entry.first).record_time >= kLeaderAppendTimeout;
  });
}

void StreamEndLog::add_append(store::StoreTransaction& transaction) const {
  wire::StreamEnds batch;
  for (auto entry = unstored_ends_.begin();
       entry != unstored_ends_.end() && batch.ends_size() < kMaxBatchEndCount; ++entry) {
    *batch.add_ends() = get_end(entry->first);
  }
  list_unstored_replacements(kMaxBatchEndCount, *batch.mutable_replacements());
  const std::string key = get_next_key(batches_.empty() ? kKeyPrefix : batches_.back().key);
  transaction.conditions.push_back({key, 0});
  transaction.puts.push_back({key, batch.SerializeAsString()});
  if (!batches_.empty()) {
    // Without this, a controller that is far behind could write a key that has already been deleted.
    transaction.conditions.push_back({batches_.back().key, batches_.back().revision});
    if (batches_.front().key != kKeyPrefix) {
      transaction.deletions.push_back({.begin_key = kKeyPrefix, .end_key = batches_.front().key});
    }
  }
}

void StreamEndLog::handle_result(const store::StoreResult& result, bool is_append) {
  is_request_pending_ = false;
  if (!result.error.empty()) {
    return;
  }
  const std::vector<store::StoreEntry>& entries = result.ranges.at(0);
  // A stale read has a lower revision too, but no new batch.
  if (has_read_log_ && (is_append || !entries.empty()) && result.revision < highest_revision_) {
    rollback_time_ = runtime_.now();
    highest_revision_ = result.revision;
    return;
  }
  highest_revision_ = std::max(highest_revision_, result.revision);
  has_read_log_ = std::ssize(entries) < kMaxBatchesPerRead;
  read_time_ = request_time_;
  if (is_append && entries.empty()) {
    // The last known batch is gone and none follows it, so the store was restored from a backup.
    restart_reading();
  }
  for (const store::StoreEntry& entry : entries) {
    read_batch(entry);
  }
}

void StreamEndLog::read_batch(const store::StoreEntry& entry) {
  wire::StreamEnds batch;
  if (!batch.ParseFromString(entry.value)) {
    spdlog::error("the store key {} does not hold a StreamEnds message, and is skipped", entry.key);
    batch.Clear();
  }
  for (const wire::StreamEnd& end : batch.ends()) {
    insert_entry(end);
    if (const auto unstored = unstored_ends_.extract(StreamId{end.stream_id()})) {
      for (const EndCallback& on_stored : unstored.mapped()) {
        on_stored(end);
      }
    }
  }
  for (const wire::StreamEnds::Replacement& replacement : batch.replacements()) {
    const StreamId stream{replacement.stream_id()};
    const CreatorId creator{replacement.creator_id()};
    if (insert_replacement(stream, creator)) {
      callbacks_.on_replacement_read(creator);
    }
    unstored_replacements_.erase({creator, stream});
  }
  batches_.push_back({entry.key, entry.modification_revision,
                      static_cast<std::size_t>(batch.ends_size() + batch.replacements_size())});
  stored_end_count_ += batches_.back().end_count;
  while (batches_.size() > kMaxBatchCount || stored_end_count_ - batches_.front().end_count >= kMaxEndCount) {
    stored_end_count_ -= batches_.front().end_count;
    batches_.pop_front();
  }
}

}  // namespace privacy_relay::controller
