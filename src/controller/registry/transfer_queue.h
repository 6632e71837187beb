#pragma once

#include <list>

#include "controller/leases/confirmation_quorum.h"
#include "controller/registry/change_log.h"
#include "controller/registry/shard_ownership.h"

namespace privacy_relay::registry {

// The writes with which a move copies records into a cell, or erases them. Each is a batch of its own, and is
// checked against the shard table at the revision on which its commit is conditional.
class TransferQueue {
 public:
  TransferQueue(const Runtime& runtime, const ChangeLog& log, const ShardOwnership& shards,
                const ConfirmationQuorum& quorum)
      : runtime_(runtime), log_(log), shards_(shards), quorum_(quorum) {}

  void add_transfer(RecordTransfer transfer, FaceResultCallback on_result, TimePoint deadline);
  // Returns the records that continue the log, or none if no transfer waits.
  [[nodiscard]] std::vector<wire::FaceRecord> start_commit();
  // Does nothing unless start_commit() has returned records.
  void finish_commit(bool is_committed);
  // The only function that invokes result callbacks.
  void complete_transfers();

 private:
  struct Entry {
    RecordTransfer transfer;
    FaceResultCallback on_result;
    TimePoint deadline;
    std::optional<std::uint64_t> end_revision;  // Of its batch, from the start of the commit.
    bool is_committing = false;
    bool is_refused = false;
  };

  [[nodiscard]] std::vector<wire::FaceRecord> create_records(const RecordTransfer& transfer) const;

  const Runtime& runtime_;
  const ChangeLog& log_;
  const ShardOwnership& shards_;
  const ConfirmationQuorum& quorum_;
  std::list<Entry> entries_;
};

}  // namespace privacy_relay::registry
