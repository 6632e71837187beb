#include "relay/audit/block_builder.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "foundation/base/types.h"
#include "relay/audit/evidence.h"

namespace privacy_relay::audit {
namespace {

using google::protobuf::io::CodedOutputStream;

// A block must fit one HTTP request, and should stay below the size from which malloc() maps fresh pages.
constexpr std::size_t kBatchBytes = std::size_t{120} << 10U;
// An index would add over a tenth to a smaller block.
constexpr std::size_t kMinIndexedBytes = kBatchBytes / 10;
constexpr std::size_t kMaxBatchCount = 64;
// Records.records: field 1, length-delimited.
constexpr std::uint8_t kRecordTag = 0x0a;
// Records.events: field 2, length-delimited.
constexpr std::uint8_t kEventTag = 0x12;

}  // namespace

prometheus::Counter& get_dropped_record_counter(const Metrics& metrics) {
  return metrics.add_counter("audit_dropped_records_total",
                             "Audit records lost because the disk was too slow or failed.");
}

BlockBuilder::BlockBuilder(BlockHeader identity, const Metrics& metrics)
    : next_header_(std::move(identity)), dropped_counter_(get_dropped_record_counter(metrics)) {}

void BlockBuilder::append_record(Record& record) {
  append_field(kRecordTag, record);
}

void BlockBuilder::append_event(Record& event) {
  append_field(kEventTag, event);
}

void BlockBuilder::append_field(std::uint8_t tag, Record& record) {
  const std::uint64_t time = read_unix_nanoseconds();
  record.set_unix_nanoseconds(time);
  const auto record_bytes = static_cast<std::uint32_t>(record.ByteSizeLong());
  const std::size_t field_bytes = 1 + CodedOutputStream::VarintSize32(record_bytes) + record_bytes;

  const std::scoped_lock lock(mutex_);
  if (batches_.empty() || batches_.back().records.size() + field_bytes > kBatchBytes) {
    if (batches_.size() == kMaxBatchCount) {
      dropped_counter_.Increment(tag == kRecordTag ? 1 : 0);
      return;
    }
    batches_.emplace_back().records.reserve(kBatchBytes);
  }
  Batch& batch = batches_.back();
  const std::size_t offset = batch.records.size();
  batch.records.resize(offset + field_bytes);
  auto* field = reinterpret_cast<std::uint8_t*>(batch.records.data() + offset);
  *field = tag;
  record.SerializeWithCachedSizesToArray(CodedOutputStream::WriteVarint32ToArray(record_bytes, field + 1));
  batch.fields.push_back({record.creator_id(), field_bytes});
  batch.record_count += tag == kRecordTag ? 1 : 0;
  batch.first_unix_nanoseconds = std::min(batch.first_unix_nanoseconds, time);
  batch.last_unix_nanoseconds = std::max(batch.last_unix_nanoseconds, time);
}

std::vector<BlockBuilder::FinishedBlock> BlockBuilder::take_blocks() {
  std::vector<Batch> batches;
  {
    const std::scoped_lock lock(mutex_);
    batches.swap(batches_);
  }
  std::vector<FinishedBlock> blocks;
  for (Batch& batch : batches) {
    next_header_.set_bucket_index_hash(
        batch.records.size() >= kMinIndexedBytes ? add_bucket_index(batch.records, batch.fields) : "");
    next_header_.set_records_hash(compute_sha256(batch.records));
    next_header_.set_first_unix_nanoseconds(batch.first_unix_nanoseconds);
    next_header_.set_last_unix_nanoseconds(batch.last_unix_nanoseconds);
    blocks.push_back({.record_count = batch.record_count});
    Block& block = blocks.back().block;
    block.set_header(next_header_.SerializeAsString());
    block.set_records(std::move(batch.records));
    next_header_.set_index(next_header_.index() + 1);
    next_header_.set_previous_hash(compute_sha256(block.header()));
  }
  return blocks;
}

}  // namespace privacy_relay::audit
