#include "controller/registry/record_cache.h"

#include <algorithm>

#include "controller/registry/store_format.h"
#include "protocol/stream_record.h"

namespace privacy_relay::registry {
namespace {

// Tree and list nodes, and the record's write history.
constexpr std::size_t kEntryOverheadBytes = 320;

// Returns up to `max_count` creators that follow `cursor` cyclically, so that none is starved.
std::vector<CreatorId> select_round_robin(const absl::btree_set<CreatorId>& creators, CreatorId& cursor,
                                          std::size_t max_count) {
  std::vector<CreatorId> selected(std::min(max_count, creators.size()));
  for (CreatorId& creator : selected) {
    const auto next = creators.upper_bound(cursor);
    cursor = next == creators.end() ? *creators.begin() : *next;
    creator = cursor;
  }
  return selected;
}

}  // namespace

RecordCache::RecordCache(std::size_t max_idle_bytes, std::function<void(const wire::FaceRecord&)> on_record)
    : max_idle_bytes_(max_idle_bytes), on_record_(std::move(on_record)) {}

std::size_t RecordCache::estimate_bytes(const Entry& entry) {
  return kEntryOverheadBytes + entry.record.reference().capacity();
}

RecordCache::Entry& RecordCache::pin_entry(CreatorId creator) {
  const auto [position, is_new] = entries_.try_emplace(creator);
  if (is_new) {
    position->second = std::make_unique<Entry>();
  }
  Entry& entry = *position->second;
  if (is_new) {
    entry.insertion_revision = revision_;
  } else if (entry.pin_count == 0) {
    idle_bytes_ -= estimate_bytes(entry);
    idle_creators_.erase(entry.idle_position);
  }
  ++entry.pin_count;
  return entry;
}

void RecordCache::pin_creator(CreatorId creator) {
  pin_entry(creator);
}

void RecordCache::unpin_creator(CreatorId creator) {
  Entry& entry = *entries_.at(creator);
  if (--entry.pin_count > 0) {
    return;
  }
  missing_creators_.erase(creator);
  get_load_queue(creator).erase(creator);
  entry.idle_position = idle_creators_.insert(idle_creators_.end(), creator);
  idle_bytes_ += estimate_bytes(entry);
  while (idle_bytes_ > max_idle_bytes_) {
    const auto oldest = entries_.find(idle_creators_.front());
    idle_bytes_ -= estimate_bytes(*oldest->second);
    entries_.erase(oldest);
    idle_creators_.pop_front();
  }
}

const wire::FaceRecord* RecordCache::find_record(CreatorId creator) const {
  const auto position = entries_.find(creator);
  const bool is_valid = position != entries_.end() && position->second->generation == generation_;
  return is_valid ? &position->second->record : nullptr;
}

const wire::FaceRecord* RecordCache::request_record(CreatorId creator) {
  const wire::FaceRecord* record = find_record(creator);
  if (record == nullptr && missing_creators_.insert(creator).second) {
    get_load_queue(creator).insert(creator);
    new_misses_.push_back(creator);
  }
  return record;
}

absl::btree_set<CreatorId>& RecordCache::get_load_queue(CreatorId record_id) {
  return is_stream_record_id(record_id) ? stream_record_queue_ : face_queue_;
}

std::vector<CreatorId> RecordCache::take_load_batch(std::size_t max_face_count,
                                                    std::size_t max_stream_record_count) {
  std::vector<CreatorId> creators = select_round_robin(face_queue_, face_cursor_, max_face_count);
  std::ranges::copy(select_round_robin(stream_record_queue_, stream_record_cursor_, max_stream_record_count),
                    std::back_inserter(creators));
  for (const CreatorId creator : creators) {
    get_load_queue(creator).erase(creator);
  }
  return creators;
}

void RecordCache::finish_load(CreatorId creator) {
  if (missing_creators_.contains(creator)) {
    get_load_queue(creator).insert(creator);
  }
}

std::vector<CreatorId> RecordCache::get_next_missing_creators(std::size_t max_count) {
  return select_round_robin(missing_creators_, missing_cursor_, max_count);
}

void RecordCache::fill_record(const wire::FaceRecord& record, std::uint64_t read_revision) {
  const CreatorId creator{record.creator_id()};
  if (!missing_creators_.contains(creator)) {
    return;
  }
  // A change after insertion_revision would have filled the entry, so an older read is current if it is
  // not older than that. A newer read is current if the record itself is not newer than revision_.
  Entry& entry = *entries_.at(creator);
  if (read_revision >= std::max(entry.insertion_revision, skipped_revision_) &&
      get_record_revision(record) <= revision_) {
    set_record(entry, record);
  }
}

void RecordCache::apply_change(const wire::FaceRecord& record) {
  const CreatorId creator{record.creator_id()};
  revision_ = get_record_revision(record);
  set_record(pin_entry(creator), record);
  unpin_creator(creator);
}

void RecordCache::skip_to_revision(std::uint64_t revision) {
  revision_ = revision;
  skipped_revision_ = revision;
  ++generation_;
  ++change_count_;
}

void RecordCache::set_record(Entry& entry, const wire::FaceRecord& record) {
  ++change_count_;
  entry.record = record;
  entry.generation = generation_;
  if (const CreatorId creator{record.creator_id()}; missing_creators_.erase(creator) > 0) {
    get_load_queue(creator).erase(creator);
  }
  on_record_(entry.record);
}

}  // namespace privacy_relay::registry
