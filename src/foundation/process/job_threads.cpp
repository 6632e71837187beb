#include "foundation/process/job_threads.h"

#include <pthread.h>

#include <system_error>
#include <utility>

namespace privacy_relay {

JobThreads::JobThreads(std::size_t thread_count) {
  for (std::size_t index = 0; index < thread_count; ++index) {
    threads_.emplace_back([this, index](const std::stop_token& stop_token) { run_jobs(index, stop_token); });
  }
}

void JobThreads::set_idle_priority() {
  for (std::jthread& thread : threads_) {
    const sched_param parameters{};
    if (const int error = pthread_setschedparam(thread.native_handle(), SCHED_IDLE, &parameters);
        error != 0) {
      throw std::system_error(error, std::generic_category(), "cannot set the policy SCHED_IDLE");
    }
  }
}

void JobThreads::add_job(Job job) {
  const std::lock_guard lock(mutex_);
  jobs_.push_back(std::move(job));
  has_job_.notify_one();
}

void JobThreads::run_jobs(std::size_t thread_index, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (has_job_.wait(lock, stop_token, [this] { return !jobs_.empty(); }) && !stop_token.stop_requested()) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)(thread_index, stop_token);
    lock.lock();
  }
}

}  // namespace privacy_relay
