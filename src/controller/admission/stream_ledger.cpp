#include "controller/admission/stream_ledger.h"

#include <absl/container/btree_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "controller/admission/admitted_streams.h"
#include "controller/registry/guarded_store_call.h"

namespace privacy_relay::controller {
namespace {

// A backup does not copy these keys: a restore would list streams again that have expired since.
constexpr const char* kHeaderKey = "streams/header";
constexpr const char* kRecordPrefix = "streams/records/";
constexpr const char* kRecordEndKey = "streams/records0";  // '0' follows '/'.

constexpr Duration kTickPeriod = 50ms;
constexpr std::ptrdiff_t kMaxChangesPerWrite = 500;
constexpr std::int64_t kMaxRecordsPerRead = 2000;
// Each leader that is replaced within kResumeDuration leaves one range.
constexpr int kMaxRangeCount = 256;

std::optional<std::pair<CreatorId, StreamId>> parse_record_key(const std::string& key) {
  const std::vector<std::string> parts = absl::StrSplit(key, '/');
  std::uint64_t creator_id = 0;
  std::uint64_t stream_id = 0;
  if (parts.size() != 4 || !absl::SimpleHexAtoi(parts[2], &creator_id) ||
      !absl::SimpleHexAtoi(parts[3], &stream_id)) {
    return std::nullopt;
  }
  return std::pair(CreatorId{creator_id}, StreamId{stream_id});
}

}  // namespace

StreamLedger::StreamLedger(Runtime& runtime, store::Store& store, const StreamEndLog& ends,
                           std::uint64_t term)
    : runtime_(runtime),
      store_(store),
      ends_(ends),
      term_(term),
      next_read_key_(kRecordPrefix),
      tick_timer_(runtime, kTickPeriod, [this] { send_request(); }) {
  send_request();
}

void StreamLedger::record_admission(const wire::Placement& placement) {
  const auto [entry, is_new] = records_.try_emplace(get_key(placement));
  Record& record = entry->second;
  if (is_new || record.is_deleted || record.value.ByteSizeLong() > 0) {
    queue_change(entry->first, record);
  }
  record = {.unstored_change_count = record.unstored_change_count};
}

void StreamLedger::record_timeout(const wire::Placement& placement,
                                  const std::vector<std::string>& unreachable_relays) {
  Record& record = records_[get_key(placement)];
  record.timeout_time = runtime_.now();
  record.has_ended = false;
  record.is_deleted = false;
  record.value.set_has_expired(false);
  record.value.mutable_unreachable_relays()->Add(unreachable_relays.begin(), unreachable_relays.end());
  queue_change(get_key(placement), record);
}

// expire_streams() deletes the record. By then StreamEndLog has usually stored the frame count.
void StreamLedger::record_end(const wire::Placement& placement) {
  Record& record = records_[get_key(placement)];
  record.timeout_time = runtime_.now();
  record.has_ended = true;
}

void StreamLedger::expire_streams(const Reachability& reachability) {
  for (auto& [key, record] : records_) {
    if (!record.timeout_time || record.is_deleted) {
      continue;
    }
    const bool may_be_live =
        reachability.has_unreachable_lease_holder ||
        !std::ranges::all_of(record.value.unreachable_relays(), reachability.is_relay_reachable);
    const Duration elapsed = get_elapsed_duration(*record.timeout_time);
    const bool has_expired = record.value.has_expired() || elapsed > kResumeDuration;
    if (record.has_ended || is_end_logged(key) || (may_be_live ? elapsed > kMaxRetention : has_expired)) {
      record.is_deleted = true;
      queue_change(key, record);
    } else if (has_expired != record.value.has_expired()) {
      record.value.set_has_expired(true);
      queue_change(key, record);
    }
  }
}

StreamLedger::State StreamLedger::get_state(CreatorId creator, StreamId stream) const {
  if (is_end_logged({creator, stream})) {
    return State::kEnded;
  }
  if (const auto entry = records_.find({creator, stream}); entry != records_.end()) {
    const Record& record = entry->second;
    const bool has_expired =
        record.value.has_expired() ||
        (record.timeout_time && get_elapsed_duration(*record.timeout_time) > kResumeDuration);
    return record.has_ended ? State::kEnded : has_expired ? State::kUnknown : State::kResumable;
  }
  if (!is_loaded_) {
    return State::kUnknown;
  }
  const auto contains_stream = [id = to_integer(stream)](const wire::LedgerHeader::Range& range) {
    return range.begin_id() <= id && id < range.end_id();
  };
  return std::ranges::any_of(header_.unrecorded_ranges(), contains_stream) ? State::kUnrecorded
                                                                           : State::kEnded;
}

bool StreamLedger::may_have_stream(CreatorId creator, StreamId end_id) const {
  return may_have_stream_between({creator, StreamId{}}, {creator, end_id});
}

bool StreamLedger::may_have_newer_stream(CreatorId creator, StreamId stream) const {
  return may_have_stream_between({creator, StreamId{to_integer(stream) + 1}},
                                 {creator, StreamId{UINT64_MAX}});
}

bool StreamLedger::may_have_stream_between(Key begin_key, Key end_key) const {
  return std::any_of(records_.lower_bound(begin_key), records_.lower_bound(end_key),
                     [this](const auto& entry) {
                       return get_state(entry.first.first, entry.first.second) != State::kEnded;
                     });
}

Duration StreamLedger::get_elapsed_duration(TimePoint time) const {
  return start_time_ ? runtime_.now() - std::max(time, *start_time_) : Duration();
}

bool StreamLedger::is_end_logged(Key key) const {
  return ends_.is_replaced(key.second, key.first) || ends_.has_end_from(key.second, key.first);
}

void StreamLedger::queue_change(Key key, Record& record) {
  ++record.unstored_change_count;
  changes_.push_back(key);
}

// The first write puts this term in the header. Every write is conditional on the header, so no earlier
// leader changes a record after that.
void StreamLedger::send_request() {
  if (is_request_pending_ || header_.term() > term_) {
    return;
  }
  if (header_.term() == term_ && !is_loaded_) {
    read_records();
  } else if (header_.term() < term_ || !changes_.empty() ||
             (may_lack_records() && get_elapsed_duration(TimePoint::min()) > kResumeDuration)) {
    write_changes();
  }
}

void StreamLedger::write_changes() {
  wire::LedgerHeader header = header_;
  auto& ranges = *header.mutable_unrecorded_ranges();
  if (header.term() < term_) {
    wire::LedgerHeader::Range range;
    range.set_begin_id(std::max(header.last_recorded_id(), std::uint64_t{1} << kTermShift) + 1);
    range.set_end_id(term_ << kTermShift);
    if (range.begin_id() < range.end_id()) {
      ranges.Add(std::move(range));
    }
    ranges.DeleteSubrange(0, std::max(ranges.size() - kMaxRangeCount, 0));
    header.set_term(term_);
    header.set_last_recorded_id(term_ << kTermShift);
  }
  if (get_elapsed_duration(TimePoint::min()) > kResumeDuration) {
    ranges.Clear();
  }
  store::StoreTransaction transaction{.conditions = {{kHeaderKey, header_revision_}},
                                      .reads = {{.begin_key = kHeaderKey}}};
  const std::ptrdiff_t change_count = is_loaded_ ? std::min(std::ssize(changes_), kMaxChangesPerWrite) : 0;
  for (const Key& key : std::set(changes_.begin(), changes_.begin() + change_count)) {
    const auto [creator, stream] = key;
    std::string store_key =
        fmt::format("{}{:016x}/{:016x}", kRecordPrefix, to_integer(creator), to_integer(stream));
    if (const Record& record = records_.at(key); record.is_deleted) {
      transaction.deletions.push_back({.begin_key = std::move(store_key)});
    } else {
      transaction.puts.push_back({std::move(store_key), record.value.SerializeAsString()});
    }
    // Grants enter changes_ in the order of their IDs.
    if (get_admission_term(stream) == term_) {
      header.set_last_recorded_id(std::max(header.last_recorded_id(), to_integer(stream)));
    }
  }
  transaction.puts.push_back({kHeaderKey, header.SerializeAsString()});
  is_request_pending_ = true;
  registry::execute_guarded(
      store_, lifetime_, std::move(transaction), [this, change_count](const store::StoreResult& result) {
        is_request_pending_ = false;
        if (!result.error.empty()) {
          return;
        }
        read_header(result);
        for (std::ptrdiff_t index = 0; result.conditions_held && index < change_count; ++index) {
          const auto entry = records_.find(changes_.front());
          changes_.pop_front();
          if (--entry->second.unstored_change_count == 0 && entry->second.is_deleted) {
            records_.erase(entry);
          }
        }
      });
}

void StreamLedger::read_header(const store::StoreResult& result) {
  const std::vector<store::StoreEntry>& range = result.ranges.at(0);
  header_revision_ = range.empty() ? 0 : range.front().modification_revision;
  if (range.empty() || !header_.ParseFromString(range.front().value)) {
    header_.Clear();
  }
}

void StreamLedger::read_records() {
  is_request_pending_ = true;
  const store::StoreRange range{next_read_key_, kRecordEndKey, kMaxRecordsPerRead};
  registry::execute_guarded(store_, lifetime_, {.reads = {range}}, [this](const store::StoreResult& result) {
    is_request_pending_ = false;
    if (!result.error.empty() || result.revision < header_revision_) {
      return;
    }
    // The inventories have queued a change for most of these streams, which would store the same value.
    absl::btree_set<Key> unchanged_keys;
    for (const store::StoreEntry& entry : result.ranges.at(0)) {
      next_read_key_ = entry.key + '\0';
      const std::optional<Key> key = parse_record_key(entry.key);
      Record stored{.timeout_time = TimePoint::min()};
      if (!key || !stored.value.ParseFromString(entry.value)) {
        spdlog::error("the store key {} does not hold a LedgerRecord, and is skipped", entry.key);
        continue;
      }
      Record& record = records_.try_emplace(*key, std::move(stored)).first->second;
      if (!record.timeout_time && entry.value.empty()) {
        record.unstored_change_count = 0;
        unchanged_keys.insert(*key);
      }
    }
    std::erase_if(changes_, [&](const Key& key) { return unchanged_keys.contains(key); });
    is_loaded_ = std::ssize(result.ranges.at(0)) < kMaxRecordsPerRead;
  });
}

}  // namespace privacy_relay::controller
