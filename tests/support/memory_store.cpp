#include "support/memory_store.h"

#include <algorithm>

namespace privacy_relay {

// Runs each task once after its delay. A task may destroy the queue.
class MemoryStoreBackend::TaskQueue {
 public:
  explicit TaskQueue(Runtime& runtime)
      : runtime_(runtime), timer_(runtime.create_timer([this] { run_first_task(); })) {}

  void schedule_task(Duration delay, std::function<void()> task) {
    tasks_.emplace(runtime_.now() + delay, std::move(task));
    timer_->arm_at(tasks_.begin()->first);
  }

 private:
  void run_first_task() {
    const auto node = tasks_.extract(tasks_.begin());
    if (!tasks_.empty()) {
      timer_->arm_at(tasks_.begin()->first);
    }
    node.mapped()();
  }

  Runtime& runtime_;
  std::unique_ptr<Timer> timer_;
  std::multimap<TimePoint, std::function<void()>> tasks_;
};

class MemoryStoreBackend::Client : public store::Store {
 public:
  Client(MemoryStoreBackend& backend, Runtime& runtime, std::function<bool()> is_reachable)
      : backend_(backend),
        id_(backend.next_client_id_++),
        tasks_(runtime),
        is_reachable_(std::move(is_reachable)) {
    backend_.clients_[id_] = this;
  }
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client() override { backend_.clients_.erase(id_); }

  void execute(store::StoreTransaction transaction,
               std::function<void(store::StoreResult)> on_result) override {
    const std::uint64_t request_id = next_request_id_++;
    callbacks_[request_id] = std::move(on_result);
    tasks_.schedule_task(backend_.faults.timeout,
                         [this, request_id] { complete_request(request_id, {.error = "store timeout"}); });
    if (is_connected()) {
      backend_.submit_request(id_, request_id, std::move(transaction));
    }
  }

  void watch(const std::string& key, std::function<void()> on_change) override {
    watches_.emplace(key, std::move(on_change));
  }

  void send_reply(std::uint64_t request_id, store::StoreResult result) {
    if (is_connected()) {
      tasks_.schedule_task(backend_.draw_latency(), [this, request_id, result = std::move(result)]() mutable {
        complete_request(request_id, std::move(result));
      });
    }
  }

  void send_notifications(const std::string& key) {
    for (auto [entry, end] = watches_.equal_range(key); entry != end; ++entry) {
      if (is_connected() && backend_.draw_fraction() >= backend_.faults.lost_notification_probability) {
        tasks_.schedule_task(backend_.draw_latency(), entry->second);
      }
    }
  }

 private:
  [[nodiscard]] bool is_connected() const {
    return !backend_.faults.is_unavailable && (!is_reachable_ || is_reachable_());
  }

  void complete_request(std::uint64_t request_id, store::StoreResult result) {
    if (const auto node = callbacks_.extract(request_id)) {
      node.mapped()(std::move(result));
    }
  }

  MemoryStoreBackend& backend_;
  std::uint64_t id_;
  TaskQueue tasks_;
  std::function<bool()> is_reachable_;
  std::map<std::uint64_t, std::function<void(store::StoreResult)>> callbacks_;
  std::multimap<std::string, std::function<void()>> watches_;
  std::uint64_t next_request_id_ = 0;
};

MemoryStoreBackend::MemoryStoreBackend(Runtime& runtime)
    : runtime_(runtime), tasks_(std::make_unique<TaskQueue>(runtime)) {}

MemoryStoreBackend::~MemoryStoreBackend() = default;

std::unique_ptr<store::Store> MemoryStoreBackend::create_client(Runtime& runtime,
                                                                std::function<bool()> is_reachable) {
  return std::make_unique<Client>(*this, runtime, std::move(is_reachable));
}

store::StoreResult MemoryStoreBackend::apply_transaction(const store::StoreTransaction& transaction) {
  return apply_at_revision(transaction, revision_);
}

void MemoryStoreBackend::roll_back(std::int64_t revision) {
  for (auto& [key, history] : histories_) {
    history.erase(history.upper_bound(revision), history.end());
  }
  revision_ = revision;
}

store::StoreResult MemoryStoreBackend::apply_at_revision(const store::StoreTransaction& transaction,
                                                         std::int64_t revision) {
  for (const store::StoreRange& range : transaction.reads) {
    if (range.revision > revision || (range.revision != 0 && range.revision < compacted_revision_)) {
      return {.error = "revision " + std::to_string(range.revision) + " is compacted or in the future"};
    }
  }
  store::StoreResult result{.revision = revision};
  result.conditions_held = std::ranges::all_of(transaction.conditions, [&](const auto& condition) {
    const auto entries = read_range({.begin_key = condition.key}, revision);
    return (entries.empty() ? 0 : entries[0].modification_revision) == condition.modification_revision;
  });
  if (result.conditions_held) {
    for (const store::StoreRange& range : transaction.deletions) {
      for (const store::StoreEntry& entry : read_range({range.begin_key, range.end_key}, revision)) {
        write_value(entry.key, std::nullopt, revision + 1);
        result.revision = revision + 1;
      }
    }
    for (const auto& put : transaction.puts) {
      write_value(put.key, put.value, revision + 1);
      result.revision = revision + 1;
    }
  }
  for (const store::StoreRange& range : transaction.reads) {
    result.ranges.push_back(read_range(range, range.revision != 0 ? range.revision : result.revision));
  }
  return result;
}

std::vector<store::StoreEntry> MemoryStoreBackend::read_range(const store::StoreRange& range,
                                                              std::int64_t revision) const {
  const std::string end_key = range.end_key.empty() ? range.begin_key + '\0' : range.end_key;
  std::vector<store::StoreEntry> entries;
  for (auto entry = histories_.lower_bound(range.begin_key);
       entry != histories_.end() && entry->first < end_key &&
       (range.limit == 0 || std::ssize(entries) < range.limit);
       ++entry) {
    auto version = entry->second.upper_bound(revision);
    if (version != entry->second.begin() && (--version)->second) {
      entries.push_back({entry->first, *version->second, version->first});
    }
  }
  return entries;
}

void MemoryStoreBackend::write_value(const std::string& key, std::optional<std::string> value,
                                     std::int64_t revision) {
  histories_[key][revision] = std::move(value);
  revision_ = revision;
  for (const auto& [id, client] : clients_) {
    client->send_notifications(key);
  }
}

void MemoryStoreBackend::submit_request(std::uint64_t client_id, std::uint64_t request_id,
                                        store::StoreTransaction transaction) {
  const bool is_late = draw_fraction() < faults.late_commit_probability;
  const Duration delay =
      is_late ? faults.timeout + draw_duration(1ms, faults.max_late_commit_delay) : draw_latency();
  tasks_->schedule_task(delay, [this, client_id, request_id, transaction = std::move(transaction)] {
    std::int64_t revision = revision_;
    if (transaction.puts.empty() && transaction.deletions.empty() &&
        draw_fraction() < faults.stale_read_probability) {
      const auto lag = draw_fraction() * static_cast<double>(faults.max_stale_revision_count + 1);
      revision = std::max({revision - static_cast<std::int64_t>(lag), compacted_revision_, std::int64_t{1}});
    }
    store::StoreResult result = apply_at_revision(transaction, revision);
    const auto client = clients_.find(client_id);
    if (client != clients_.end() && draw_fraction() >= faults.lost_reply_probability) {
      client->second->send_reply(request_id, std::move(result));
    }
  });
}

double MemoryStoreBackend::draw_fraction() {
  return static_cast<double>(runtime_.generate_random() >> 11U) * 0x1p-53;
}

Duration MemoryStoreBackend::draw_duration(Duration minimum, Duration maximum) {
  return minimum + std::chrono::duration_cast<Duration>((maximum - minimum) * draw_fraction());
}

}  // namespace privacy_relay
