#pragma once

#include <absl/container/btree_set.h>

#include "controller/events/event_queue.h"
#include "controller/registry/record_cipher.h"
#include "foundation/base/types.h"
#include "protocol/runtime.h"
#include "store/client/store.h"

namespace privacy_relay::events {

// For one term of the leader, moves the starts and ends from the store's outbox into `queue`, and deletes
// those that have left it. It also keeps the set of open streams, for which the registry has no index.
class OutboxReader {
 public:
  // All arguments must outlive it. `get_revision` returns the newest one of the registry.
  OutboxReader(Runtime& runtime, store::Store& store, registry::RecordCipher& cipher, EventQueue& queue,
               std::function<std::uint64_t()> get_revision);
  OutboxReader(const OutboxReader&) = delete;
  OutboxReader& operator=(const OutboxReader&) = delete;
  // Empties the queue. The next leader continues from the stored cursor.
  ~OutboxReader();

  // Another controller has taken the outbox over.
  [[nodiscard]] bool is_fenced() const { return is_fenced_; }
  [[nodiscard]] const absl::btree_set<CreatorId>& get_open_creators() const { return open_creators_; }
  // For a creator whose record has no open stream. Does nothing if that record may be older than the set.
  void remove_open_creator(CreatorId creator);

 private:
  void start_request();
  void execute_transaction(store::StoreTransaction transaction,
                           std::function<void(const store::StoreResult&)> on_success);
  void take_over(const store::StoreResult& result);
  void add_entries(const store::StoreResult& result, std::uint64_t end_revision);
  void store_progress();
  [[nodiscard]] std::optional<std::uint64_t> read_head_revision(
      const std::vector<store::StoreEntry>& entries);

  Runtime& runtime_;
  store::Store& store_;
  registry::RecordCipher& cipher_;
  EventQueue& queue_;
  std::function<std::uint64_t()> get_revision_;
  std::int64_t owner_revision_ = 0;  // Of the owner key, once this reader has written it.
  bool is_fenced_ = false;
  bool is_in_flight_ = false;
  bool was_read_empty_ = false;
  std::uint64_t read_revision_ = 0;
  OutboxCursor cursor_;
  std::string stored_cursor_;
  // For each entry in the queue, its revision and the index after its last event.
  std::deque<std::pair<std::uint64_t, std::uint64_t>> queued_entries_;
  absl::btree_set<CreatorId> open_creators_;
  std::uint64_t open_revision_ = 0;  // open_creators_ includes the events up to it.
  std::uint64_t stored_open_revision_ = 0;
  TimePoint next_cursor_time_;
  TimePoint next_open_streams_time_;
  PeriodicTimer timer_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace privacy_relay::events
