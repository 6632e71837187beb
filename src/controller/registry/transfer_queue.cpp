#include "controller/registry/transfer_queue.h"

#include <utility>

namespace privacy_relay::registry {

void TransferQueue::add_transfer(RecordTransfer transfer, FaceResultCallback on_result, TimePoint deadline) {
  entries_.push_back({std::move(transfer), std::move(on_result), deadline});
}

std::vector<wire::FaceRecord> TransferQueue::start_commit() {
  for (Entry& entry : entries_) {
    if (entry.end_revision || entry.is_refused || !shards_.is_current()) {
      continue;
    }
    if (entry.transfer.token && !shards_.find_table()->has_token(*entry.transfer.token)) {
      entry.is_refused = true;
      continue;
    }
    std::vector<wire::FaceRecord> records = create_records(entry.transfer);
    entry.end_revision = records.empty() ? 0 : records.back().revision();
    if (!records.empty()) {
      entry.is_committing = true;
      return records;
    }
  }
  return {};
}

std::vector<wire::FaceRecord> TransferQueue::create_records(const RecordTransfer& transfer) const {
  const wire::ShardState required_state = transfer.token ? wire::SHARD_ARRIVING : wire::SHARD_FOREIGN;
  std::vector<wire::FaceRecord> records;
  std::uint64_t revision = log_.get_revision();
  for (const wire::FaceRecord& record : transfer.records) {
    const CreatorId id{record.creator_id()};
    if (id != kOverridesRecordId && shards_.find_table()->get_state(get_record_shard(id)) == required_state) {
      // The creator's next version is a later revision, so it is higher.
      revision = std::max(revision + 1, record.version());
      records.emplace_back(record).set_revision(revision);
    }
  }
  return records;
}

void TransferQueue::finish_commit(bool is_committed) {
  for (Entry& entry : entries_) {
    if (std::exchange(entry.is_committing, false) && !is_committed) {
      entry.end_revision.reset();
    }
  }
}

void TransferQueue::complete_transfers() {
  std::vector<std::pair<FaceResultCallback, FaceResult>> completions;
  std::erase_if(entries_, [&](const Entry& entry) {
    // Until then, a majority of lagging controllers could give a relay an earlier copy.
    if (entry.end_revision && !entry.is_committing && *entry.end_revision <= quorum_.get_settled_revision()) {
      completions.emplace_back(entry.on_result, FaceResult{.status = FaceStatus::kOk});
    } else if (entry.is_refused || runtime_.now() > entry.deadline) {
      completions.emplace_back(
          entry.on_result,
          FaceResult{.error = entry.is_refused ? "the transfer has been opened again, or abandoned"
                                               : "the records were not stored and confirmed in time"});
    } else {
      return false;
    }
    return true;
  });
  for (auto& [on_result, result] : completions) {
    on_result(std::move(result));
  }
}

}  // namespace privacy_relay::registry
