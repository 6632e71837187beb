#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "worker/task_executor.h"

namespace privacy_relay::worker {

// With one thread for each slot, no task waits, and the queue is bounded by the slot count.
// The destructor waits for running tasks and discards the others.
class ThreadPool : public TaskExecutor {
 public:
  // Thread-safe. Runs its argument on the Runtime's thread.
  using PostFunction = std::function<void(std::function<void()>)>;

  ThreadPool(std::size_t thread_count, PostFunction post);

  void execute(std::function<void()> task, std::function<void()> on_complete) override;

 private:
  struct Entry {
    std::function<void()> task;
    std::function<void()> on_complete;
  };

  void run_tasks(const std::stop_token& stop_token);

  PostFunction post_;
  std::mutex mutex_;
  std::condition_variable_any has_entry_;
  std::deque<Entry> entries_;
  std::vector<std::jthread> threads_;
};

}  // namespace privacy_relay::worker
