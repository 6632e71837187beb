#include "controller/streams/stream_records.h"

#include <algorithm>
#include <utility>

#include "controller/streams/record_changes.h"

namespace privacy_relay::controller {
namespace {

// Two batches of the registry, so that a face write waits for no more when all streams end together.
constexpr std::size_t kMaxRunningCreatorCount = 2000;
constexpr std::size_t kMaxRequestCount = 200'000;
// All viewers of a creator may wait for one read.
constexpr std::size_t kMaxRequestsPerCreator = 10'000;

}  // namespace

StreamRecords::StreamRecords(const Runtime& runtime, registry::Registry& registry, Observer observer)
    : runtime_(runtime), registry_(registry), observer_(std::move(observer)) {
  registry_.set_stream_observer([this](const std::vector<CreatorId>& record_ids) {
    for (const CreatorId record_id : record_ids) {
      if (is_stream_record_id(record_id)) {
        std::ranges::for_each(list_record_creators(record_id), std::cref(observer_.on_change));
      } else {
        observer_.on_face_deletion(record_id);
      }
    }
    observer_.on_progress();
  });
}

std::optional<wire::StreamRecord> StreamRecords::decode_record(CreatorId creator,
                                                               const std::string& content) const {
  std::optional<wire::StreamRecord> record = decode_stream_record(creator, content);
  const wire::InheritedRestore restore = registry_.get_last_restore(get_shard(creator));
  if (record && record->first_stream_id() < restore.first_stream_id()) {
    record->set_first_stream_id(restore.first_stream_id());
    record->set_restore_time_ms(restore.time_ms());
    if (record->current_stream_id() < record->first_stream_id()) {
      expire_stream(*record, StreamId{record->current_stream_id()}, 0);
    }
  }
  return record;
}

std::optional<wire::StreamRecord> StreamRecords::find_record(CreatorId creator) const {
  const wire::FaceRecord* stored = registry_.find_record(get_stream_record_id(creator));
  return stored != nullptr && is_served(creator) ? decode_record(creator, stored->reference()) : std::nullopt;
}

bool StreamRecords::is_served(CreatorId creator) const {
  const ShardTable* table = registry_.find_shard_table();
  return table == nullptr || table->is_served(creator);
}

bool StreamRecords::is_foreign(CreatorId creator) const {
  const ShardTable* table = registry_.find_shard_table();
  return table != nullptr && table->get_state(get_shard(creator)) == wire::SHARD_FOREIGN;
}

bool StreamRecords::is_confirmed(CreatorId creator) const {
  const CreatorId record_id = get_stream_record_id(creator);
  const wire::FaceRecord* stored = registry_.find_record(record_id);
  return stored != nullptr && registry_.is_confirmed(record_id, FaceVersion{stored->version()});
}

void StreamRecords::load_record(CreatorId creator, Callback on_done) {
  if (const std::optional<wire::StreamRecord> record = find_record(creator)) {
    on_done(&*record);
  } else {
    add_request(creator, {.on_done = std::move(on_done)});
  }
}

void StreamRecords::read_record(CreatorId creator, Callback on_done) {
  add_request(creator, {.is_linearizable = true, .on_done = std::move(on_done)});
}

void StreamRecords::update_record(CreatorId creator, Change change, Callback on_done) {
  add_request(creator, {.change = std::move(change), .on_done = std::move(on_done)});
}

void StreamRecords::add_request(CreatorId creator, Request request) {
  const auto queue = queues_.find(creator);
  // Changes are few for each creator, and must not fail because of its viewers.
  const bool is_full =
      !request.change && (request_count_ >= kMaxRequestCount ||
                          (queue != queues_.end() && queue->second.waiting.size() >= kMaxRequestsPerCreator));
  if (is_full) {
    request.on_done(nullptr);
    return;
  }
  if (queue == queues_.end()) {
    ready_creators_.push_back(creator);
  }
  ++request_count_;
  queues_[creator].waiting.push_back(std::move(request));
  start_requests();
}

void StreamRecords::start_requests() {
  while (running_creator_count_ < kMaxRunningCreatorCount && !ready_creators_.empty()) {
    const CreatorId creator = ready_creators_.front();
    ready_creators_.pop_front();
    ++running_creator_count_;
    Queue& queue = queues_.at(creator);
    queue.running = std::exchange(queue.waiting, {});
    if (!try_write_cached_record(creator)) {
      fetch_record(creator);
    }
  }
}

// The write's condition on the version replaces the read.
bool StreamRecords::try_write_cached_record(CreatorId creator) {
  const wire::FaceRecord* stored = registry_.find_record(get_stream_record_id(creator));
  if (stored == nullptr || !std::ranges::all_of(queues_.at(creator).running, [](const Request& request) {
        return request.change != nullptr;
      })) {
    return false;
  }
  const std::optional<wire::StreamRecord> previous = decode_record(creator, stored->reference());
  return previous &&
         try_write_changes(creator, *previous, FaceVersion{stored->version()}, stored->reference());
}

void StreamRecords::fetch_record(CreatorId creator) {
  registry_.read_stream_record(get_stream_record_id(creator),
                               std::ranges::any_of(queues_.at(creator).running, &Request::is_linearizable),
                               [this, creator](const FaceResult& stored) { apply_changes(creator, stored); });
}

void StreamRecords::apply_changes(CreatorId creator, const FaceResult& stored) {
  const std::optional<wire::StreamRecord> previous =
      stored.status == FaceStatus::kOk ? decode_record(creator, stored.reference) : std::nullopt;
  if (!previous || !try_write_changes(creator, *previous, stored.version, stored.reference)) {
    complete_requests(creator, previous ? &*previous : nullptr);
  }
}

bool StreamRecords::try_write_changes(CreatorId creator, const wire::StreamRecord& previous,
                                      FaceVersion version, const std::string& content) {
  wire::StreamRecord record = previous;
  for (const Request& request : queues_.at(creator).running) {
    if (request.change) {
      request.change(record, runtime_.get_wall_time() / 1ms);
    }
  }
  if (record.SerializeAsString() == previous.SerializeAsString()) {
    return false;
  }
  const CreatorId record_id = get_stream_record_id(creator);
  // The closure of the previous stream may be part of this write, or may not have reached every relay.
  if (record.current_stream_id() != previous.current_stream_id() &&
      (get_open_stream(previous) != StreamId{} || !registry_.is_confirmed(record_id, version))) {
    record.set_needs_confirmation(true);
  }
  registry_.write_stream_record({.creator = record_id,
                                 .reference = encode_stream_record(creator, record, content),
                                 .expected_version = version,
                                 .allows_stale_conflict = true},
                                [this, creator, record](const FaceResult& result) {
                                  if (result.status == FaceStatus::kConflict) {
                                    fetch_record(creator);
                                  } else {
                                    complete_requests(creator,
                                                      result.status == FaceStatus::kOk ? &record : nullptr);
                                  }
                                });
  return true;
}

void StreamRecords::complete_requests(CreatorId creator, const wire::StreamRecord* record) {
  const auto queue = queues_.find(creator);
  const std::vector<Request> requests = std::exchange(queue->second.running, {});
  if (queue->second.waiting.empty()) {
    queues_.erase(queue);
  } else {
    ready_creators_.push_back(creator);
  }
  --running_creator_count_;
  request_count_ -= requests.size();
  for (const Request& request : requests) {
    request.on_done(record);
  }
  start_requests();
}

}  // namespace privacy_relay::controller
