#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace privacy_relay {

// Runs blocking jobs in their order of arrival. The destructor waits for the running ones, and discards the
// rest.
class JobThreads {
 public:
  // It must not throw. `stop_token` is that of the destructor.
  using Job = std::function<void(std::size_t thread_index, const std::stop_token& stop_token)>;

  explicit JobThreads(std::size_t thread_count = 1);

  // The threads, and the processes that they start, then get only CPU time that nothing else wants.
  void set_idle_priority();
  void add_job(Job job);

 private:
  void run_jobs(std::size_t thread_index, const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any has_job_;
  std::deque<Job> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace privacy_relay
