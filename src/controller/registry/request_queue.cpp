#include "controller/registry/request_queue.h"

#include <fmt/format.h>

#include <utility>

#include "protocol/direct_overrides.h"
#include "protocol/stream_record.h"

namespace privacy_relay::registry {
namespace {

constexpr std::size_t kMaxRequestCount = 16'384;
// Beyond that, so that face requests cannot stop admissions.
constexpr std::size_t kReservedLoadCount = 4096;
// Of each kind, so that one creator's token cannot fill the queue.
constexpr std::size_t kMaxRequestsPerCreator = 64;
// These limits bound the time that encoding one transaction blocks the event loop.
constexpr std::size_t kMaxBatchRecords = 1000;
constexpr std::size_t kMaxBatchBytes = std::size_t{192} << 10U;
// A retry is recognized until this many later writes to the creator have committed.
constexpr int kMaxWriteHistory = 8;
// A forwarded write that is not in the log after this long is committed by its own controller.
constexpr Duration kForwardTimeout = 150ms;
constexpr Duration kLoadTimeout = 1s;
// Longer than a store election. A committed write may wait one lease in addition.
constexpr Duration kStoreTimeout = 3s;

using Kind = RequestQueue::Kind;

bool is_load(Kind kind) {
  return kind == Kind::kLoad || kind == Kind::kStreamLoad;
}

std::optional<FaceVersion> find_committed_version(const wire::FaceRecord& record, std::uint64_t fingerprint) {
  for (int index = 0; index < std::min(record.write_fingerprints_size(), record.write_versions_size());
       ++index) {
    if (record.write_fingerprints(index) == fingerprint) {
      return FaceVersion{record.write_versions(index)};
    }
  }
  return std::nullopt;
}

// True if the write that replaced `expected_version` has left the record's lists, and may have had
// `fingerprint`.
bool may_have_applied(const wire::FaceRecord& record, FaceVersion expected_version,
                      std::uint64_t fingerprint) {
  if (expected_version == FaceVersion{}) {
    return record.first_write_fingerprint() == fingerprint;
  }
  return to_integer(expected_version) <
         (record.write_versions().empty() ? record.version() : record.write_versions(0));
}

FaceResult make_read_result(const wire::FaceRecord& record) {
  FaceResult result{
      .status = FaceStatus::kOk, .version = FaceVersion{record.version()}, .reference = record.reference()};
  result.recent_writes.push_back(
      {record.first_write_fingerprint(), FaceVersion{}});  // Its version is not stored.
  for (int index = 0; index < std::min(record.write_fingerprints_size(), record.write_versions_size());
       ++index) {
    result.recent_writes.push_back(
        {record.write_fingerprints(index), FaceVersion{record.write_versions(index)}});
  }
  return result;
}

FaceResult make_unavailable_result(std::string error) {
  return {.status = FaceStatus::kUnavailable, .error = std::move(error)};
}

}  // namespace

RequestQueue::RequestQueue(Runtime& runtime, RecordCache& cache, ChangeLog& log,
                           const ConfirmationQuorum& quorum, const ShardOwnership& shards, Duration lease,
                           Callbacks callbacks, const Metrics& metrics)
    : runtime_(runtime),
      cache_(cache),
      log_(log),
      quorum_(quorum),
      shards_(shards),
      lease_(lease),
      callbacks_(std::move(callbacks)),
      write_histogram_(metrics.add_histogram("registry_write_seconds", "Time until a write is acknowledged.",
                                             {0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.5, 1, 5, 10})),
      transfers_(runtime, log, shards, quorum) {
  for (const char* outcome : {"acknowledged", "conflict", "invalid", "unavailable"}) {
    write_counters_.push_back(
        &metrics.add_counter("registry_writes_total", "Face writes by outcome.", {{"outcome", outcome}}));
  }
}

void RequestQueue::add_request(Kind kind, FaceWrite write, FaceResultCallback on_result) {
  const bool is_override = write.creator == kOverridesRecordId && kind != Kind::kWrite && kind != Kind::kLoad;
  const bool is_stream = is_stream_record_id(write.creator) && kind != Kind::kWrite && kind != Kind::kRead &&
                         kind != Kind::kLoad;
  const std::optional<std::string> error = is_override || is_stream ? std::nullopt : find_write_error(write);
  const std::size_t max_count =
      kMaxRequestCount + (kind == Kind::kLoad || is_stream ? kReservedLoadCount : 0);
  Request request{.kind = kind,
                  .fingerprint = compute_fingerprint(write),
                  .on_result = std::move(on_result),
                  .start_time = runtime_.now(),
                  .can_assume_absent = write.is_probably_new && write.expected_version == FaceVersion{}};
  request.write = std::move(write);
  if (error) {
    complete_request(request, {.status = FaceStatus::kInvalid, .error = *error});
  } else if (requests_.size() >= max_count && !is_override) {
    complete_request(
        request, make_unavailable_result(fmt::format("{} registry requests are already waiting", max_count)));
  } else if (std::size_t& count = request_counts_[{request.write.creator, kind}];
             count >= kMaxRequestsPerCreator) {
    complete_request(
        request, make_unavailable_result(fmt::format("{} requests for creator {} are already waiting", count,
                                                     to_integer(request.write.creator))));
  } else {
    ++count;
    cache_.pin_creator(request.write.creator);
    requests_.insert(is_override ? requests_.begin() : requests_.end(), std::move(request));
  }
  callbacks_.on_ready();
}

void RequestQueue::add_transfer(RecordTransfer transfer, FaceResultCallback on_result) {
  transfers_.add_transfer(std::move(transfer), std::move(on_result), runtime_.now() + kStoreTimeout + lease_);
  callbacks_.on_ready();
}

void RequestQueue::process_requests() {
  const TimePoint now = runtime_.now();
  // Transfers and other writes take turns.
  if (!was_last_batch_transfer_) {
    append_transfer();
  }
  Batch batch;
  for (auto position = requests_.begin(); position != requests_.end();) {
    if (std::optional<FaceResult> result = advance_request(*position, batch, now)) {
      cache_.unpin_creator(position->write.creator);
      if (const auto count = request_counts_.find({position->write.creator, position->kind});
          --count->second == 0) {
        request_counts_.erase(count);
      }
      complete_request(*position, std::move(*result));
      position = requests_.erase(position);
    } else {
      ++position;
    }
  }
  if (!batch.records.empty()) {
    append_batch(std::move(batch), false);
  }
  append_transfer();
  transfers_.complete_transfers();
  for (Completion& completion : std::exchange(completions_, {})) {
    completion.on_result(std::move(completion.result));
  }
}

std::optional<FaceResult> RequestQueue::advance_request(Request& request, Batch& batch, TimePoint now) {
  if (const std::string& alarm = callbacks_.get_alarm(); !alarm.empty()) {
    return make_unavailable_result("registry alarm: " + alarm);
  }
  const Duration age = now - request.start_time;
  if (request.committed_version) {
    std::optional<FaceResult> result = check_acknowledgment(request);
    if (!result && age > kStoreTimeout + lease_) {
      return make_unavailable_result("the write is committed, but no majority of controllers confirmed it");
    }
    return result;
  }
  const bool is_write =
      request.kind != Kind::kRead && request.kind != Kind::kStreamRead && !is_load(request.kind);
  const bool is_blocked = is_write && !is_stream_record_id(request.write.creator) && log_.is_ready() &&
                          !quorum_.has_majority_reported();
  if (is_blocked) {
    request.restart_allowance = lease_;
  }
  if (age > (is_load(request.kind) ? kLoadTimeout : kStoreTimeout) + request.restart_allowance) {
    for (const CreatorId record_id : {request.write.creator, kOverridesRecordId}) {
      if (log_.get_unreadable_creators().contains(record_id)) {
        return make_unavailable_result(describe_unreadable_record(record_id));
      }
    }
    const bool lacks_majority = is_blocked || (log_.is_ready() && !quorum_.has_majority_positions());
    return make_unavailable_result(fmt::format("{} did not respond within {} ms",
                                               lacks_majority ? "a majority of controllers" : "the store",
                                               age / 1ms));
  }
  // A batch commits only at the revision of the cache, so the store agrees with this check.
  if (request.write.creator != kOverridesRecordId) {
    if (!shards_.is_current()) {
      return std::nullopt;
    }
    if (std::optional<std::string> denial = shards_.find_denial(request.write.creator)) {
      return make_unavailable_result(std::move(*denial));
    }
  }
  // A storm has hundreds of these waiting in each step. A write need not look at the records that loads add.
  const bool awaits_commit =
      request.forward_time ? now < *request.forward_time + kForwardTimeout : is_append_in_flight_;
  const bool awaits_only_cache = is_load(request.kind) || (request.kind == Kind::kStreamWrite &&
                                                           request.barrier_id == 0 && awaits_commit);
  const std::uint64_t change_count = !awaits_only_cache ? 0
                                     : is_write         ? cache_.get_revision() + 1
                                                        : cache_.get_change_count();
  if (std::exchange(request.cache_change_count, change_count) == change_count && awaits_only_cache) {
    return std::nullopt;
  }
  if (is_write) {
    return advance_write(request, batch);
  }
  const wire::FaceRecord* record = cache_.request_record(request.write.creator);
  const bool is_current = is_load(request.kind) || await_barrier(request);
  if (record == nullptr || !is_current) {
    return std::nullopt;
  }
  return make_read_result(*record);
}

std::optional<FaceResult> RequestQueue::advance_write(Request& request, Batch& batch) {
  const CreatorId creator = request.write.creator;
  const wire::FaceRecord* record =
      request.can_assume_absent ? cache_.find_record(creator) : cache_.request_record(creator);
  if (record == nullptr) {
    if (request.can_assume_absent) {
      add_to_batch(request, nullptr, batch);
    }
    return std::nullopt;
  }
  request.committed_version = find_committed_version(*record, request.fingerprint);
  if (request.committed_version) {
    return check_acknowledgment(request);
  }
  const FaceVersion version{record->version()};
  if (version == request.write.expected_version) {
    if (creator == kOverridesRecordId && !shards_.permits_overrides(request.write.reference)) {
      return make_unavailable_result("the cell's shards have changed during the write");
    }
    if (!await_forwarded_write(request)) {
      add_to_batch(request, record, batch);
    }
    return std::nullopt;
  }
  // A higher cached version already proves the conflict, but the result must name the current one.
  const bool is_answer_final =
      request.write.allows_stale_conflict && version > request.write.expected_version;
  if (!is_answer_final && !await_barrier(request)) {
    return std::nullopt;
  }
  return FaceResult{
      .status = FaceStatus::kConflict,
      .version = version,
      .error = fmt::format("creator {} is at version {}, expected {}", to_integer(creator), record->version(),
                           to_integer(request.write.expected_version)),
      .may_have_applied = may_have_applied(*record, request.write.expected_version, request.fingerprint)};
}

std::optional<FaceResult> RequestQueue::check_acknowledgment(const Request& request) const {
  if (!request.committed_version ||
      !(is_stream_record_id(request.write.creator) ||
        quorum_.is_confirmed_by_majority(request.write.creator, *request.committed_version))) {
    return std::nullopt;
  }
  return FaceResult{.status = FaceStatus::kOk, .version = *request.committed_version};
}

bool RequestQueue::await_barrier(Request& request) {
  // Only the other controllers may know that the store is rolled back.
  if (!quorum_.has_majority_positions()) {
    return false;
  }
  if (request.barrier_id == 0) {
    request.barrier_id = log_.request_barrier();
  }
  return log_.is_barrier_complete(request.barrier_id);
}

// Returns true while another controller is expected to commit the write.
bool RequestQueue::await_forwarded_write(Request& request) {
  if (!request.forward_time && request.kind != Kind::kForwardedWrite &&
      callbacks_.forward_write(request.write)) {
    request.forward_time = runtime_.now();
  }
  return request.forward_time && runtime_.now() < *request.forward_time + kForwardTimeout;
}

// A restarted controller knows only the store's head, which may be rolled back. It assigns no revision until
// the nodes that would remember a higher one have reported; it could not acknowledge the write earlier
// anyway. An admission needs no acknowledgment, so it waits only for the positions of a majority of
// controllers, which cover every acknowledged write.
bool RequestQueue::can_append(CreatorId record_id) const {
  const bool has_reports =
      is_stream_record_id(record_id) ? quorum_.has_majority_positions() : quorum_.has_majority_reported();
  return !is_append_in_flight_ && log_.is_ready() && has_reports && !log_.has_unverified_positions() &&
         (log_.get_revision() > failed_append_revision_ ||
          log_.is_barrier_complete(failed_append_barrier_id_));
}

std::uint64_t RequestQueue::select_version(const FaceWrite& write, const Batch& batch) const {
  const std::uint64_t previous = batch.records.empty() ? log_.get_revision() : batch.records.back().version();
  // A delayed removal of an override must not find the version that it has read in a shard's earlier cell.
  const std::optional<ShardTable> table = write.creator == kOverridesRecordId
                                              ? decode_shard_table(write.reference, CellId{}, false)
                                              : std::nullopt;
  return std::max(previous, table ? table->get_moves().min_revision() : 0) + 1;
}

void RequestQueue::add_to_batch(const Request& request, const wire::FaceRecord* current, Batch& batch) const {
  if (!can_append(request.write.creator) || batch.records.size() >= kMaxBatchRecords ||
      batch.byte_count >= kMaxBatchBytes || !batch.creators.insert(request.write.creator).second) {
    return;
  }
  const std::uint64_t version = select_version(request.write, batch);
  wire::FaceRecord& record = batch.records.emplace_back();
  record.set_creator_id(to_integer(request.write.creator));
  record.set_version(version);
  record.set_reference(request.write.reference);
  record.set_is_imported(request.write.is_probably_new);
  if (current == nullptr) {
    batch.absent_creators.push_back(request.write.creator);
  } else if (!is_stream_record_id(
                 request.write.creator)) {  // Its changes are idempotent, and need no history.
    const int count = std::min(current->write_fingerprints_size(), current->write_versions_size());
    const bool drops_first_write = count >= kMaxWriteHistory && current->first_write_fingerprint() == 0;
    record.set_first_write_fingerprint(drops_first_write ? current->write_fingerprints(0)
                                                         : current->first_write_fingerprint());
    for (int index = std::max(0, count + 1 - kMaxWriteHistory); index < count; ++index) {
      record.add_write_fingerprints(current->write_fingerprints(index));
      record.add_write_versions(current->write_versions(index));
    }
  }
  record.add_write_fingerprints(request.fingerprint);
  record.add_write_versions(record.version());
  batch.byte_count += record.ByteSizeLong();
}

void RequestQueue::append_transfer() {
  if (can_append(kOverridesRecordId) && callbacks_.get_alarm().empty()) {
    if (std::vector<wire::FaceRecord> records = transfers_.start_commit(); !records.empty()) {
      append_batch({.records = std::move(records)}, true);
    }
  }
}

void RequestQueue::append_batch(Batch batch, bool is_transfer) {
  was_last_batch_transfer_ = is_transfer;
  is_append_in_flight_ = true;
  log_.append_batch(std::move(batch.records), batch.absent_creators,
                    [this, revision = log_.get_revision()](bool is_committed) {
                      is_append_in_flight_ = false;
                      transfers_.finish_commit(is_committed);
                      if (!is_committed) {
                        for (Request& request : requests_) {
                          request.can_assume_absent = false;
                        }
                      }
                      if (log_.get_revision() == revision) {
                        failed_append_revision_ = revision;
                        failed_append_barrier_id_ = log_.request_barrier();
                      }
                      callbacks_.on_ready();
                    });
}

void RequestQueue::complete_request(Request& request, FaceResult result) {
  if (request.kind == Kind::kWrite) {
    write_counters_[to_integer(result.status)]->Increment();
    if (result.status == FaceStatus::kOk) {
      write_histogram_.Observe(to_seconds(runtime_.now() - request.start_time));
    }
  }
  completions_.push_back({std::move(request.on_result), std::move(result)});
}

}  // namespace privacy_relay::registry
