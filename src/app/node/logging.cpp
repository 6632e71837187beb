#include "app/node/logging.h"

#include <fmt/chrono.h>
#include <poll.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "foundation/base/types.h"

namespace privacy_relay {
namespace {

constexpr double kLinesPerSecond = 20;
constexpr double kBurstLineCount = 500;
constexpr std::size_t kMaxQueuedLines = 1024;
constexpr std::size_t kMaxMessageBytes = 2048;
constexpr Duration kExitFlushTimeout = 200ms;

// Shared with the writer thread, which is detached because a write to a full pipe cannot be interrupted.
class LineQueue {
 public:
  [[nodiscard]] bool push_line(std::string line) {
    const std::lock_guard lock(mutex_);
    if (lines_.size() >= kMaxQueuedLines) {
      return false;
    }
    lines_.push_back(std::move(line));
    changed_.notify_all();
    return true;
  }

  void write_until_closed() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return is_closed_ || !lines_.empty(); });
      if (lines_.empty()) {
        return;
      }
      const std::string line = lines_.front();
      lock.unlock();
      write_line(line);
      lock.lock();
      lines_.pop_front();
      changed_.notify_all();
    }
  }

  void close_and_flush() {
    std::unique_lock lock(mutex_);
    is_closed_ = true;
    changed_.notify_all();
    changed_.wait_for(lock, kExitFlushTimeout, [this] { return lines_.empty(); });
  }

 private:
  // Not stdio, whose lock would make every other user of stderr, and exit(), wait for this thread.
  static void write_line(std::string_view line) {
    while (!line.empty()) {
      const ssize_t byte_count = write(STDERR_FILENO, line.data(), line.size());
      if (byte_count >= 0) {
        line.remove_prefix(static_cast<std::size_t>(byte_count));
      } else if (errno == EAGAIN) {
        pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
        poll(&output, 1, -1);
      } else if (errno != EINTR) {
        return;
      }
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> lines_;
  bool is_closed_ = false;
};

class JsonSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  JsonSink(std::string node_name, const Metrics& metrics)
      : node_name_(std::move(node_name)),
        metrics_(metrics),
        dropped_lines_(metrics.add_counter(
            "log_lines_dropped_total", "Log lines beyond the rate limit or the capacity of the log queue.")) {
    std::thread([queue = queue_] { queue->write_until_closed(); }).detach();
  }
  ~JsonSink() override { queue_->close_and_flush(); }

 private:
  // One token bucket for each level, so that a flood of warnings cannot hide an error.
  struct Bucket {
    double token_count = kBurstLineCount;
    std::chrono::steady_clock::time_point refill_time = std::chrono::steady_clock::now();
  };

  bool take_token(spdlog::level::level_enum level) {
    Bucket& bucket = buckets_.at(level);
    const auto now = std::chrono::steady_clock::now();
    const double elapsed_seconds = to_seconds(now - std::exchange(bucket.refill_time, now));
    bucket.token_count = std::min(kBurstLineCount, bucket.token_count + elapsed_seconds * kLinesPerSecond);
    if (bucket.token_count < 1) {
      return false;
    }
    --bucket.token_count;
    return true;
  }

  [[nodiscard]] std::string format_line(const spdlog::details::log_msg& entry) const {
    const auto milliseconds = (entry.time.time_since_epoch() / 1ms) % 1000;
    const std::tm time = fmt::gmtime(spdlog::log_clock::to_time_t(entry.time));
    nlohmann::ordered_json line = {
        {"time", fmt::format("{:%FT%T}.{:03}Z", time, milliseconds)},
        {"level", spdlog::level::to_string_view(entry.level).data()},
        {"node", node_name_},
        {"message", std::string(entry.payload.data(), std::min(entry.payload.size(), kMaxMessageBytes))}};
    if (unreported_drop_count_ > 0) {
      line["dropped_lines"] = unreported_drop_count_;
    }
    return line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
  }

  void sink_it_(const spdlog::details::log_msg& entry) override {
    if (take_token(entry.level) && queue_->push_line(format_line(entry))) {
      unreported_drop_count_ = 0;
    } else {
      ++unreported_drop_count_;
      dropped_lines_.Increment();
    }
  }

  void flush_() override {}

  std::string node_name_;
  Metrics metrics_;
  prometheus::Counter& dropped_lines_;
  std::shared_ptr<LineQueue> queue_ = std::make_shared<LineQueue>();
  std::array<Bucket, spdlog::level::n_levels> buckets_;
  std::uint64_t unreported_drop_count_ = 0;
};

}  // namespace

NodeLogging::NodeLogging(const std::string& node_name, const Metrics& metrics)
    : previous_logger_(spdlog::default_logger()) {
  // A log reader that exits must not terminate the node.
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("node", std::make_shared<JsonSink>(node_name, metrics)));
  spdlog::cfg::load_env_levels();
}

NodeLogging::~NodeLogging() {
  spdlog::set_default_logger(previous_logger_);
}

}  // namespace privacy_relay
