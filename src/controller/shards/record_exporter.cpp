#include "controller/shards/record_exporter.h"

#include <fmt/format.h>

#include "controller/registry/shard_ownership.h"
#include "controller/registry/store_format.h"

namespace privacy_relay::controller {
namespace {

constexpr std::uint64_t kRevisionsPerRead = 512;
// With one further record, a batch stays below the limit of an HTTP request.
constexpr std::size_t kBatchBytes = std::size_t{192} << 10U;
constexpr std::size_t kBatchRecordCount = 1000;

// Indices in StoreResult::ranges.
constexpr std::size_t kHeadRange = 0;
constexpr std::size_t kLogRange = 1;
constexpr std::size_t kPageRange = 2;

}  // namespace

RecordExporter::RecordExporter(const ShardContext& context, registry::RecordCipher& cipher,
                               const std::optional<wire::CopyPosition>& position)
    : context_(context), cipher_(cipher) {
  if (!position) {
    restart_scan();
    return;
  }
  log_revision_ = position->log_revision();
  taken_count_ = position->record_count();
  if (!position->is_scanned()) {
    scanner_.emplace(registry::kRecordPrefix, position->next_key());
  }
}

void RecordExporter::restart_scan() {
  scanner_.emplace(registry::kRecordPrefix);
  log_revision_ = context_.registry.get_revision();
}

void RecordExporter::read_records(std::function<void(const std::string&)> on_done) {
  store::StoreTransaction transaction{
      .reads = {{registry::get_head_key()},
                {registry::get_log_key(log_revision_ + 1),
                 registry::get_log_key(log_revision_ + 1 + kRevisionsPerRead)}}};
  if (scanner_) {
    transaction.reads.push_back(scanner_->get_range());
  }
  context_.store.execute(std::move(transaction),
                         guard_.guard_callback([this, on_done = std::move(on_done)](const auto& result) {
                           on_done(result.error.empty() ? add_result(result) : result.error);
                         }));
}

std::string RecordExporter::add_result(const store::StoreResult& result) {
  std::string error = "the store has no registry";
  const std::optional<wire::LogPosition> head =
      result.ranges[kHeadRange].empty() ? std::nullopt
                                        : registry::decode_head(cipher_, result.ranges[kHeadRange][0], error);
  if (!head) {
    return error;
  }
  if (head->revision() < log_revision_) {
    return {};  // The store member is behind, so its page may precede changes that the log no longer
                // supplies.
  }
  const std::vector<store::StoreEntry>& log = result.ranges[kLogRange];
  if (head->revision() > log_revision_ &&
      (log.empty() || log[0].key != registry::get_log_key(log_revision_ + 1))) {
    restart_scan();  // The log was trimmed, or the store was restored.
    return {};
  }
  for (const store::StoreEntry& entry : log) {
    std::optional<wire::LogBatch> batch =
        registry::decode_value<wire::LogBatch>(cipher_, entry.key, entry.value);
    if (!batch) {
      return fmt::format("the log entry {} cannot be decrypted", entry.key);
    }
    log_revision_ = registry::get_end_position(*batch).revision();
    for (wire::FaceRecord& record : *batch->mutable_records()) {
      if (is_leaving(CreatorId{record.creator_id()})) {
        add_record(std::move(record));
      }
    }
  }
  if (!scanner_) {
    return {};
  }
  for (const store::StoreEntry& entry : result.ranges[kPageRange]) {
    if (const std::optional<CreatorId> id = registry::parse_record_key(entry.key); id && is_leaving(*id)) {
      std::optional<wire::FaceRecord> record =
          registry::decode_value<wire::FaceRecord>(cipher_, entry.key, entry.value);
      if (!record) {
        return fmt::format("the stored record {} cannot be decrypted", entry.key);
      }
      add_record(std::move(*record));
    }
  }
  scanner_->advance(result.ranges[kPageRange]);
  if (scanner_->is_finished()) {
    scanner_.reset();
  }
  return {};
}

bool RecordExporter::is_leaving(CreatorId record_id) const {
  const ShardTable* table = context_.registry.find_shard_table();
  return record_id != kOverridesRecordId && table != nullptr &&
         table->is_outgoing(registry::get_record_shard(record_id));
}

void RecordExporter::add_record(wire::FaceRecord record) {
  record.clear_revision();
  wire::FaceRecord& collected = records_[record.creator_id()];
  if (record.version() > collected.version()) {
    byte_count_ = byte_count_ + record.ByteSizeLong() - collected.ByteSizeLong();
    collected = std::move(record);
  } else if (collected.version() == 0) {
    records_.erase(record.creator_id());  // An erasure is no write of the creator.
  }
}

bool RecordExporter::has_reached(std::uint64_t revision) const {
  return !scanner_ && log_revision_ >= revision;
}

bool RecordExporter::has_full_batch() const {
  return byte_count_ >= kBatchBytes || records_.size() >= kBatchRecordCount;
}

wire::ImportRecords RecordExporter::take_batch() {
  wire::ImportRecords batch;
  std::size_t batch_bytes = 0;
  for (std::size_t count = 0; count < kBatchRecordCount && batch_bytes < kBatchBytes && has_records();
       ++count) {
    batch_bytes +=
        (*batch.add_records() = std::move(records_.extract(records_.begin()).mapped())).ByteSizeLong();
    ++taken_count_;
  }
  byte_count_ -= batch_bytes;
  return batch;
}

wire::CopyPosition RecordExporter::get_position() const {
  wire::CopyPosition position;
  position.set_log_revision(log_revision_);
  position.set_next_key(scanner_ ? scanner_->get_next_key() : "");
  position.set_is_scanned(!scanner_);
  position.set_record_count(taken_count_);
  return position;
}

}  // namespace privacy_relay::controller
