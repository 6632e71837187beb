#pragma once

#include "controller/registry/key_scanner.h"
#include "controller/shards/shard_context.h"

namespace privacy_relay::controller {

// One pass over the store that deletes the records of foreign shards. It writes through the log, so that the
// controllers' caches and change records drop them too.
class ForeignRecordEraser {
 public:
  // Requires that the table has an erasure_id, which a complete pass clears unless it has changed.
  ForeignRecordEraser(const ShardContext& context, registry::RecordCipher& cipher);

  // Repeats a step that has failed. Call it periodically.
  void resume();
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  void run_step();
  void add_page(const store::StoreResult& result);

  const ShardContext& context_;
  registry::RecordCipher& cipher_;
  std::uint64_t erasure_id_;
  std::uint64_t start_revision_;
  registry::KeyScanner scanner_;
  std::vector<wire::FaceRecord> erasures_;
  bool has_failed_ = false;
  bool is_finished_ = false;
  CallbackGuard guard_;
};

}  // namespace privacy_relay::controller
