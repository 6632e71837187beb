#pragma once

#include <atomic>
#include <deque>
#include <future>

#include "app/bench/load.h"
#include "app/bench/run/run_context.h"

namespace privacy_relay::bench {

// Counts so far, for progress output.
struct LoadProgress {
  std::atomic<std::uint64_t> admitted_streams = 0;
  std::atomic<std::uint64_t> frames = 0;
  std::atomic<std::uint64_t> blank_frames = 0;
};

// Runs one shard of the load on its own event loop. The destructor aborts it.
class LoadThread {
 public:
  LoadThread(const RunContext& context, const LoadPlan& plan, std::uint32_t shard_index,
             std::uint32_t shard_count);
  LoadThread(const LoadThread&) = delete;
  LoadThread& operator=(const LoadThread&) = delete;
  ~LoadThread() { is_aborted_ = true; }

  // Blocks the shard's event loop. Any thread may call it.
  void pause_until(TimePoint end_time);

  [[nodiscard]] const LoadProgress& get_progress() const { return progress_; }
  [[nodiscard]] bool is_finished() const { return result_.wait_for(0s) == std::future_status::ready; }
  // Rethrows an exception of the thread.
  [[nodiscard]] LoadStatistics take_statistics() { return result_.get(); }

 private:
  LoadStatistics run_load(const RunContext& context, const LoadPlan& plan, LoadOptions options);

  EventLoop loop_;
  LoadProgress progress_;
  std::atomic<bool> is_aborted_ = false;
  std::future<LoadStatistics> result_;  // Its destructor joins the thread.
};

using LoadThreads = std::deque<LoadThread>;

[[nodiscard]] std::vector<std::string> get_controller_http_addresses(const Config& config);

}  // namespace privacy_relay::bench
