#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "foundation/base/metrics.h"
#include "relay/audit/bucket_index.h"
#include "relay/audit/sink.h"

namespace privacy_relay::audit {

// Collects the records of one event loop, which another thread takes as the blocks of a chain. If that thread
// falls behind, records are dropped and counted.
class BlockBuilder : public Sink {
 public:
  // `identity` has the log's name, its verifier and a random chain ID.
  BlockBuilder(BlockHeader identity, const Metrics& metrics);

  void append_record(Record& record) override;
  void append_event(Record& event) override;

  struct FinishedBlock {
    Block block;
    std::size_t record_count = 0;
  };
  [[nodiscard]] std::vector<FinishedBlock> take_blocks();

 private:
  struct Batch {
    std::string records;  // A serialized Records message.
    std::vector<RecordField> fields;
    std::size_t record_count = 0;
    std::uint64_t first_unix_nanoseconds = UINT64_MAX;
    std::uint64_t last_unix_nanoseconds = 0;
  };

  void append_field(std::uint8_t tag, Record& record);

  BlockHeader next_header_;  // Used only by take_blocks().
  prometheus::Counter& dropped_counter_;
  std::mutex mutex_;
  std::vector<Batch> batches_;
};

[[nodiscard]] prometheus::Counter& get_dropped_record_counter(const Metrics& metrics);

}  // namespace privacy_relay::audit
