#include "app/bench/run/scenario_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>

#include "app/bench/run/cluster_setup.h"
#include "app/bench/run/event_runner.h"
#include "app/bench/run/event_scheduler.h"
#include "app/bench/run/host_monitor.h"
#include "app/bench/run/load_thread.h"
#include "app/bench/run/node_monitor.h"
#include "app/bench/run/stall_monitor.h"

namespace privacy_relay::bench {
namespace {

// How long after the end of the load a host keeps its nodes running for hosts that have not finished.
constexpr Duration kFinishTimeout = 45s;
// How long a host keeps running so that others receive a value that it has published.
constexpr Duration kDeliveryTime = 2s;

double read_unix_time() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

std::string get_finished_key(std::size_t host_index) {
  return fmt::format("finished-{}", host_index);
}

class ScenarioRun {
 public:
  ScenarioRun(const Scenario& scenario, const RunOptions& options)
      : scenario_(scenario),
        options_(options),
        plan_(create_load_plan(scenario)),
        context_(scenario, options) {
    for (const int signal_number : {SIGINT, SIGTERM}) {
      context_.loop.handle_signal(signal_number, [] { throw std::runtime_error("the run was interrupted"); });
    }
  }

  PartialReport run_all_phases() {
    print_progress(fmt::format("starting {} nodes", context_.cluster.get_local_node_indexes().size()));
    context_.cluster.start_all_nodes();
    try {
      await_start_time();
    } catch (const std::exception& error) {
      abort_other_hosts(error.what());
      throw;
    }
    run_load();
    return std::move(context_.report);
  }

 private:
  void print_progress(const std::string& text) const {
    if (options_.shows_progress) {
      fmt::print(stderr, "{}\n", text);
    }
  }

  void prepare_cluster() {
    // Unlike the later waits, this one quotes the log of a node that fails to start. It blocks the loop, and
    // the nodes of one host cannot become ready without the others.
    if (!options_.is_distributed()) {
      context_.cluster.wait_until_ready(options_.ready_timeout);
    }
    print_progress(fmt::format("registering {} creators", plan_.get_creator_count()));
    register_creators(context_, plan_);
    print_progress("waiting for all relays and workers");
    wait_for_full_capacity(context_);
    connect_to_local_nodes(context_);
    // Leaves time to distribute the start time and to copy the disks.
    const Duration delay = (options_.is_distributed() ? 2s : 200ms) + (needs_old_disks(scenario_) ? 3s : 0s);
    const double now = read_unix_time();
    if (options_.start_unix_time && *options_.start_unix_time < now) {
      throw std::runtime_error(fmt::format("the cluster became ready {:.1f} s after the start time",
                                           now - *options_.start_unix_time));
    }
    coordinator_.publish_value("start",
                               fmt::to_string(options_.start_unix_time.value_or(now + to_seconds(delay))));
  }

  // The value "start" is the start time, or the message of the first host that failed to start.
  void abort_other_hosts(const std::string& message) {
    if (options_.is_distributed() && !std::exchange(is_aborting_, true)) {
      const nlohmann::json value = fmt::format("{}: {}", options_.hosts[options_.host_index], message);
      coordinator_.publish_value("start", value.dump());
      context_.loop.run_until([] { return false; }, kDeliveryTime);
    }
  }

  void handle_start_value(const nlohmann::json& value) {
    if (value.is_number()) {
      start_unix_time_ = value;
    } else if (!is_aborting_) {
      // Not thrown here: this may be inside an HTTP handler, which would turn it into a response.
      context_.schedule_task(context_.get_elapsed_time() + kDeliveryTime, [this, value] {
        is_aborting_ = true;
        throw std::runtime_error(value.get<std::string>());
      });
    }
  }

  void check_nodes_run() {
    for (const std::size_t node_id : context_.cluster.get_local_node_indexes()) {
      if (const std::optional<int> exit_code = context_.cluster.get_exit_code(node_id)) {
        const NodePlan& node = context_.get_node(node_id);
        throw std::runtime_error(
            fmt::format("{} exited with {}; see {}", node.name, *exit_code, node.log_path.string()));
      }
    }
  }

  void await_start_time() {
    coordinator_.await_value("start", [this](const nlohmann::json& value) { handle_start_value(value); });
    const PeriodicTimer exit_timer(context_.loop, 500ms, [this] { check_nodes_run(); });
    if (options_.host_index == 0) {
      prepare_cluster();
    }
    // Host 0 waits for the store and then for full capacity.
    if (!context_.loop.run_until([this] { return start_unix_time_.has_value(); },
                                 3 * options_.ready_timeout)) {
      throw std::runtime_error(
          fmt::format("host {} did not announce the start time", options_.hosts.front()));
    }
    context_.report.record_maximum("start_unix_time", *start_unix_time_);
    // The only use of the wall clock: a later step of it does not affect the run.
    context_.start_time = context_.loop.now() + from_seconds(*start_unix_time_ - read_unix_time());
  }

  void start_load_threads() {
    const std::vector<std::size_t> load_hosts = options_.get_load_hosts();
    const std::uint32_t thread_count = get_load_thread_count(scenario_, options_);
    const auto shard_count = static_cast<std::uint32_t>(load_hosts.size() * thread_count);
    for (std::uint32_t shard_index = 0; shard_index < shard_count; ++shard_index) {
      if (load_hosts[shard_index % load_hosts.size()] == options_.host_index) {
        load_threads_.emplace_back(context_, plan_, shard_index, shard_count);
      }
    }
  }

  void run_load() {
    start_load_threads();
    schedule_host_samples(context_);
    StallMonitor stalls(context_.get_elapsed_time());
    const NodeMonitor nodes(context_);
    const EventRunner events(context_, coordinator_, load_threads_);
    std::optional<EventScheduler> scheduler;
    if (options_.host_index == 0) {
      scheduler.emplace(context_, coordinator_);
    }
    const PeriodicTimer progress_timer(context_.loop, 2s, [this] { print_load_progress(); });
    const PeriodicTimer poll_timer(context_.loop, 50ms, [] {});
    context_.loop.run_until([this] {
      return context_.get_elapsed_time() > scenario_.duration + 2 * kLastSampleDelay &&
             !context_.has_active_calls() && std::ranges::all_of(load_threads_, &LoadThread::is_finished);
    });
    if (scheduler) {
      scheduler->check_all_selected();
    }
    for (LoadThread& thread : load_threads_) {
      const LoadStatistics statistics = thread.take_statistics();
      context_.report.add_load_statistics(statistics);
      context_.report.sums["host_stall_blank_frames"] +=
          static_cast<double>(count_frames_in_stalls(statistics.blank_due_times, stalls.list_stalls()));
    }
    context_.report.record_maximum(get_host_field_prefix(options_) + "blank_frames",
                                   context_.report.sums["blank_frames"]);
    if (options_.is_distributed()) {
      await_other_hosts();
    }
  }

  // Other hosts may still need this host's nodes to finish their streams and read their writes back.
  void await_other_hosts() {
    coordinator_.publish_value(get_finished_key(options_.host_index), "true");
    std::vector<std::string> keys = {"finished"};
    if (options_.host_index == 0) {
      keys.clear();
      std::ranges::transform(options_.get_load_hosts(), std::back_inserter(keys), get_finished_key);
    }
    std::size_t remaining_count = keys.size();
    for (const std::string& key : keys) {
      coordinator_.await_value(key,
                               [&remaining_count](const nlohmann::json& /*value*/) { --remaining_count; });
    }
    context_.loop.run_until(
        [&remaining_count] { return remaining_count == 0; },
        std::max(scenario_.duration + kFinishTimeout - context_.get_elapsed_time(), kDeliveryTime));
    if (options_.host_index == 0) {
      coordinator_.publish_value("finished", "true");
      context_.loop.run_until([] { return false; }, kDeliveryTime);
    }
  }

  void print_load_progress() const {
    const Duration time = context_.get_elapsed_time();
    if (time < 0s || time > scenario_.duration) {
      return;
    }
    std::uint64_t stream_count = 0;
    std::uint64_t frame_count = 0;
    std::uint64_t blank_count = 0;
    for (const LoadThread& thread : load_threads_) {
      stream_count += thread.get_progress().admitted_streams;
      frame_count += thread.get_progress().frames;
      blank_count += thread.get_progress().blank_frames;
    }
    print_progress(fmt::format(
        "{:4.0f} s of {:g}: {} streams, {}", to_seconds(time), to_seconds(scenario_.duration), stream_count,
        time < scenario_.warmup ? "warm-up" : fmt::format("{} frames, {} blank", frame_count, blank_count)));
  }

  const Scenario& scenario_;
  const RunOptions& options_;
  LoadPlan plan_;
  RunContext context_;
  Coordinator coordinator_{context_};
  std::optional<double> start_unix_time_;
  bool is_aborting_ = false;
  LoadThreads load_threads_;
};

}  // namespace

PartialReport run_scenario(const Scenario& scenario, const RunOptions& options) {
  return ScenarioRun(scenario, options).run_all_phases();
}

}  // namespace privacy_relay::bench
