#include "controller/streams/end_log_import.h"

#include <spdlog/spdlog.h>

#include <map>

#include "controller/registry/guarded_store_call.h"
#include "controller/streams/record_changes.h"

namespace privacy_relay::controller {
namespace {

// Each value is a StreamEnds message. '0' follows '/'.
constexpr const char* kLogBeginKey = "controller/stream-ends";
constexpr const char* kLogEndKey = "controller/stream-ends0";
constexpr const char* kLedgerBeginKey = "streams/";
constexpr const char* kLedgerEndKey = "streams0";
// Most values have a few entries, and none has over 2,000.
constexpr std::int64_t kKeysPerPage = 128;
constexpr Duration kRetryDelay = 250ms;

// An opened stream without an end stays open, and expires unless a relay or its publisher reports it.
void import_entries(wire::StreamRecord& record, const wire::StreamEnds& entries) {
  for (const wire::StreamEnds::Replacement& opening : entries.replacements()) {
    open_stream(record, StreamId{opening.stream_id()}, 0, 0);
  }
  for (const wire::StreamEnd& end : entries.ends()) {
    end_stream(record, end, 0);
  }
}

}  // namespace

EndLogImport::EndLogImport(Runtime& runtime, store::Store& store, StreamRecords& records,
                           const std::string& unstored_openings)
    : runtime_(runtime),
      store_(store),
      records_(records),
      timer_(runtime.create_timer([this] { read_page(); })) {
  unstored_openings_.ParseFromString(unstored_openings);
  timer_->arm_at(runtime_.now());
}

// The request also deletes the previous page. It contains a put, so that its read is not stale.
void EndLogImport::read_page() {
  store::StoreTransaction transaction{.puts = {{"registry/0/barrier/import", ""}},
                                      .deletions = {{kLedgerBeginKey, kLedgerEndKey}},
                                      .reads = {{kLogBeginKey, kLogEndKey, kKeysPerPage}}};
  if (!last_key_.empty()) {
    transaction.deletions.push_back({kLogBeginKey, last_key_ + '\0'});
  }
  registry::execute_guarded(store_, lifetime_, std::move(transaction),
                            [this](const store::StoreResult& result) {
                              if (result.error.empty()) {
                                import_page(result.ranges.at(0));
                              } else {
                                retry_later();
                              }
                            });
}

void EndLogImport::import_page(const std::vector<store::StoreEntry>& entries) {
  last_key_ = entries.empty() ? "" : entries.back().key;
  wire::StreamEnds page = entries.empty() ? unstored_openings_ : wire::StreamEnds{};
  for (const store::StoreEntry& entry : entries) {
    if (wire::StreamEnds batch; batch.ParseFromString(entry.value)) {
      page.MergeFrom(batch);
    } else {
      spdlog::error("the store key {} does not hold a StreamEnds message, and is skipped", entry.key);
    }
  }
  std::map<CreatorId, wire::StreamEnds> entries_by_creator;
  for (const wire::StreamEnds::Replacement& opening : page.replacements()) {
    *entries_by_creator[CreatorId{opening.creator_id()}].add_replacements() = opening;
  }
  for (const wire::StreamEnd& end : page.ends()) {
    *entries_by_creator[CreatorId{end.creator_id()}].add_ends() = end;
  }
  has_failed_ = false;
  pending_update_count_ = entries_by_creator.size() + 1;
  for (auto& [creator, creator_entries] : entries_by_creator) {
    records_.update_record(
        creator,
        [imported = std::move(creator_entries)](wire::StreamRecord& record, std::uint64_t /*time_ms*/) {
          import_entries(record, imported);
        },
        [this, lifetime = std::weak_ptr(lifetime_)](const wire::StreamRecord* record) {
          if (!lifetime.expired()) {
            has_failed_ = has_failed_ || record == nullptr;
            finish_update();
          }
        });
  }
  finish_update();
}

void EndLogImport::finish_update() {
  if (--pending_update_count_ > 0) {
    return;
  }
  if (has_failed_) {
    last_key_.clear();
    retry_later();
  } else if (last_key_.empty()) {
    is_complete_ = true;
  } else {
    read_page();
  }
}

void EndLogImport::retry_later() {
  timer_->arm_at(runtime_.now() + kRetryDelay);
}

}  // namespace privacy_relay::controller
