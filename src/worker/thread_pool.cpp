#include "worker/thread_pool.h"

#include <utility>

namespace privacy_relay::worker {

ThreadPool::ThreadPool(std::size_t thread_count, PostFunction post) : post_(std::move(post)) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this](const std::stop_token& stop_token) { run_tasks(stop_token); });
  }
}

void ThreadPool::execute(std::function<void()> task, std::function<void()> on_complete) {
  {
    const std::lock_guard lock(mutex_);
    entries_.push_back({std::move(task), std::move(on_complete)});
  }
  has_entry_.notify_one();
}

void ThreadPool::run_tasks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (has_entry_.wait(lock, stop_token, [this] { return !entries_.empty(); }) &&
         !stop_token.stop_requested()) {
    Entry entry = std::move(entries_.front());
    entries_.pop_front();
    lock.unlock();
    entry.task();
    post_(std::move(entry.on_complete));
    lock.lock();
  }
}

}  // namespace privacy_relay::worker
