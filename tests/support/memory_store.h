// An in-memory Store for unit tests and the simulator.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "protocol/runtime.h"
#include "store/client/store.h"

namespace privacy_relay {

// May be changed at any time.
struct MemoryStoreFaults {
  // One way, uniformly distributed.
  Duration min_latency = 200us;
  Duration max_latency = 1ms;
  // A transaction without a reply fails after this long.
  Duration timeout = 1s;
  // An outage: requests, replies and notifications are dropped.
  bool is_unavailable = false;
  // The transaction commits, and its reply is dropped.
  double lost_reply_probability = 0;
  // The transaction times out, and commits up to max_late_commit_delay after that.
  double late_commit_probability = 0;
  Duration max_late_commit_delay = 3s;
  // A transaction without a put sees a state that is up to max_stale_revision_count revisions old.
  double stale_read_probability = 0;
  std::int64_t max_stale_revision_count = 20;
  double lost_notification_probability = 0;
};

// A multi-version map with etcd's revision numbering. It must outlive its clients, and all Runtimes
// must belong to one thread.
class MemoryStoreBackend {
 public:
  // Requests in transit use timers of `runtime`, so they can commit after their client is destroyed.
  explicit MemoryStoreBackend(Runtime& runtime);
  MemoryStoreBackend(const MemoryStoreBackend&) = delete;
  MemoryStoreBackend& operator=(const MemoryStoreBackend&) = delete;
  ~MemoryStoreBackend();

  // Callbacks run on timers of `runtime`. `is_reachable`, if set, can partition this client alone.
  [[nodiscard]] std::unique_ptr<store::Store> create_client(Runtime& runtime,
                                                            std::function<bool()> is_reachable = {});

  // Executes a transaction synchronously and without faults.
  store::StoreResult apply_transaction(const store::StoreTransaction& transaction);
  [[nodiscard]] std::int64_t get_revision() const { return revision_; }
  // Reads at a revision below `revision` fail from now on.
  void compact_history(std::int64_t revision) { compacted_revision_ = revision; }
  // Discards every write after `revision`, as a restore from an old backup would.
  void roll_back(std::int64_t revision);

  MemoryStoreFaults faults;

 private:
  class Client;
  class TaskQueue;
  // Revision to value; an empty optional is a deletion.
  using History = std::map<std::int64_t, std::optional<std::string>>;

  store::StoreResult apply_at_revision(const store::StoreTransaction& transaction, std::int64_t revision);
  [[nodiscard]] std::vector<store::StoreEntry> read_range(const store::StoreRange& range,
                                                          std::int64_t revision) const;
  void write_value(const std::string& key, std::optional<std::string> value, std::int64_t revision);
  void submit_request(std::uint64_t client_id, std::uint64_t request_id, store::StoreTransaction transaction);
  [[nodiscard]] double draw_fraction();
  [[nodiscard]] Duration draw_duration(Duration minimum, Duration maximum);
  [[nodiscard]] Duration draw_latency() { return draw_duration(faults.min_latency, faults.max_latency); }

  Runtime& runtime_;
  std::unique_ptr<TaskQueue> tasks_;
  std::map<std::string, History> histories_;
  std::map<std::uint64_t, Client*> clients_;
  std::uint64_t next_client_id_ = 0;
  std::int64_t revision_ = 1;
  std::int64_t compacted_revision_ = 0;
};

}  // namespace privacy_relay
