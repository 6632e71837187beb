#include "simulation/randomized_run.h"

#include <algorithm>
#include <cmath>

#include "controller/registry/registry.h"
#include "protocol/client.pb.h"
#include "protocol/codec.h"
#include "protocol/pool_parameters.h"
#include "simulation/cpu_costs.h"
#include "simulation/message_log.h"
#include "support/recording_peer.h"
#include "support/transform_names.h"

namespace privacy_relay::simulation {
namespace {

constexpr Duration kFaultPhaseDuration = 25s;
// Repeat offenders stay in quarantine for longer each time.
constexpr Duration kRecoveryTimeout = 90s;
// Longer than a relay waits for an absent publisher.
constexpr Duration kClientTimeout = 30s;
// A subscriber waits 70 s for a crashed publisher, which may resume for 60 s.
constexpr Duration kAbandonedSubscriberTimeout = 75s;
// The leader counts the streams of a relay that it has lost for this long (docs/design/admission.md).
constexpr Duration kLostReservationDuration = 180s;
constexpr Duration kSettlingTime = 5s;
// From the end of the faults until every admitted stream must be visible.
constexpr Duration kMaxRecoveryTime = 5s;
constexpr Duration kLivenessWindow = 2s;
constexpr Duration kMaxForceBlackTime = 2s;
constexpr Duration kPollInterval = 100ms;
constexpr std::uint32_t kControllerMinorityCount = bench::kControllerCount / 2;

std::uint32_t draw_integer(bench::Random& random, std::uint32_t minimum, std::uint32_t maximum) {
  return minimum + random.generate_below(maximum - minimum + 1);
}

bench::Scenario draw_cluster_shape(bench::Random& random, std::uint64_t seed) {
  bench::Scenario scenario{.seed = seed};
  scenario.relay_count = draw_integer(random, 2, 6);
  scenario.worker_count = draw_integer(random, 6, 16);
  scenario.failure_domain_count = draw_integer(random, 3, 6);
  scenario.verifier = random.generate_below(5) == 0 ? VerifierKind::kWitness : VerifierKind::kChecker;
  scenario.worker.slot_count = draw_integer(random, 2, 4);
  scenario.worker.service_median = draw_log_uniform(random, 10ms, 25ms);
  scenario.worker.service_p99 = 2 * scenario.worker.service_median;
  scenario.worker.reference_load = draw_log_uniform(random, 1ms, 30ms);
  scenario.worker_speed_spread = 0.2 * random.generate_fraction();
  return scenario;
}

NetworkOptions draw_network_options(bench::Random& random) {
  return {.latency = draw_log_uniform(random, 20us, 2ms),
          .latency_jitter = draw_log_uniform(random, 20us, 3ms),
          .timer_jitter = draw_log_uniform(random, 1us, 1ms),
          .socket_buffer_bytes = std::size_t{4096} << random.generate_below(8),
          .cpu_costs = kDefaultCpuCosts};
}

Config draw_config(bench::Random& random, const bench::Scenario& scenario) {
  Config config;
  config.registry.lease = draw_log_uniform(random, 1s, 6s);
  config.relay.max_frames_per_second = get_pool_capacity(scenario, draw_layout(scenario)) *
                                       (2 + 3 * random.generate_fraction()) / scenario.relay_count;
  // The stand-in has a checker, so only the opaque transform leaves the result to the votes.
  if (scenario.verifier == VerifierKind::kWitness && random.generate_below(2) == 0) {
    config.transforms = {kOpaqueV1Path};
  }
  return config;
}

}  // namespace

RandomizedRun::RandomizedRun(std::uint64_t seed)
    : random_({seed}),
      scenario_(draw_cluster_shape(random_, seed)),
      network_(seed, draw_network_options(random_)),
      cluster_(network_, scenario_, draw_config(random_, scenario_), draw_layout(scenario_)),
      context_{network_, cluster_, random_, violations_, [this](TimePoint time) { check_admission(time); }} {
  const double capacity = get_pool_capacity(scenario_, cluster_.get_layout());
  // Without a checker, a frame takes three dispatches. The steady creators must always fit.
  const double steady_capacity =
      cluster_.get_config().transforms.front() == kOpaqueV1Path ? capacity * 2 / 3 : capacity;
  create_creators(steady_creators_, steady_capacity * (0.15 + 0.3 * random_.generate_fraction()), 1);
  create_creators(surge_creators_, capacity, 3);
  network_.set_message_observer(
      [this](const SimulatedRuntime& sender, const SimulatedRuntime& receiver, const Message& message) {
        log_placement_message(sender, message);
        quarantine_checker_.observe_delivery(sender, receiver, message);
      });
  network_.set_send_interceptor(
      [this](const SimulatedRuntime& sender, const SimulatedRuntime& receiver, Message& message) {
        quarantine_checker_.observe_send(sender, receiver, message);
        succession_checker_.observe_message(message);
        return !interceptor_ || interceptor_(sender, receiver, message);
      });
}

void RandomizedRun::create_creators(std::list<SimulatedCreator>& creators, double total_frames_per_second,
                                    double rate_factor) {
  for (double remaining = total_frames_per_second; remaining > 0;) {
    const bench::StreamGroup group{.frames_per_second = rate_factor * draw_integer(random_, 10, 40),
                                   .mean_frame_bytes = 256.0 * draw_integer(random_, 4, 6),
                                   .keyframe_interval = 20,
                                   .keyframe_ratio = 3,
                                   .max_stranger_count = 2};
    creators_.push_back(&creators.emplace_back(context_, faces_, scenario_.seed, creators_.size(), group));
    remaining -= group.frames_per_second;
  }
}

void RandomizedRun::run_all_phases() {
  start_load();
  inject_faults();
  check_recovery();
  check_fault_masking();
  check_controller_outage();
  check_pool_outage();
  check_lasting_partition();
  check_scaling();
  check_shutdown();
}

void RandomizedRun::start_load() {
  spdlog::info(
      "seed {}: {} relays, {} workers of {} slots, {} verifier, {}, {:.0f} frames/s of capacity, lease "
      "{:.1f} s",
      scenario_.seed, scenario_.relay_count, scenario_.worker_count, scenario_.worker.slot_count,
      scenario_.verifier == VerifierKind::kWitness ? "witness" : "checker",
      cluster_.get_config().transforms.at(0), get_pool_capacity(scenario_, cluster_.get_layout()),
      to_seconds(cluster_.get_config().registry.lease));
  for (const WorkerProfile& worker : cluster_.get_layout().workers) {
    spdlog::info("a worker in domain {}: {} slots of {:.1f} ms", worker.failure_domain, worker.slot_count,
                 1e3 * worker.slowdown * to_seconds(scenario_.worker.service_median));
  }
  spdlog::info("failure domains of the relays: {}",
               fmt::join(cluster_.get_layout().relay_failure_domains, ", "));
  if (!faces_.register_creators(network_, scenario_, creators_.size()) || !cluster_.start_data_plane()) {
    violations_.record_violation(Property::kLiveness, "the cluster did not start");
  }
  for (SimulatedCreator& creator : steady_creators_) {
    creator.set_publishing(true);
    succession_checker_.follow_creator(creator.get_environment().creator);
  }
}

void RandomizedRun::set_surge(bool is_active) {
  spdlog::info("{} of the admission surge", is_active ? "begin" : "end");
  for (SimulatedCreator& creator : surge_creators_) {
    creator.set_publishing(is_active);
  }
}

void RandomizedRun::inject_faults() {
  std::vector<SimulatedRuntime*> clients;
  for (SimulatedCreator& creator : steady_creators_) {
    clients.push_back(&creator.get_environment().publisher_host);
    clients.push_back(&creator.get_environment().subscriber_host);
  }
  SimulatedRuntime& driver = cluster_.get_driver();
  std::vector<ScheduledFault> faults =
      generate_fault_schedule(random_, cluster_, clients, kFaultPhaseDuration);
  schedule_partitioned_override(faults);
  for (const ScheduledFault& fault : faults) {
    // Chained, so that timer jitter cannot reorder the two.
    driver.post_task(fault.start, [this, &driver, fault] {
      set_fault_active(fault, true);
      driver.post_task(fault.duration, [this, fault] { set_fault_active(fault, false); });
    });
  }
  const Duration surge_start =
      from_seconds(random_.generate_fraction() * to_seconds(kFaultPhaseDuration) * 0.8);
  driver.post_task(surge_start, [this] { set_surge(true); });
  driver.post_task(surge_start + draw_log_uniform(random_, 500ms, kFaultPhaseDuration / 5),
                   [this] { set_surge(false); });
  const PeriodicTimer write_timer(driver, draw_log_uniform(random_, 10ms, 500ms), [this] {
    creators_.at(random_.generate_below(creators_.size()))->write_face();
  });
  const PeriodicTimer override_timer(driver, draw_log_uniform(random_, 500ms, 10s), [this] {
    if (!administrator_.is_idle()) {
      administrator_.undo_override();
    } else if (CreatorEnvironment& creator = select_steady_creator();
               &creator != &creators_[0]->get_environment()) {
      administrator_.force_black(creator);
    }
  });
  network_.run_for(kFaultPhaseDuration + kPollInterval);
}

void RandomizedRun::schedule_partitioned_override(std::vector<ScheduledFault>& faults) {
  const auto split = std::ranges::max_element(faults, {}, [](const ScheduledFault& fault) {
    return fault.cut_links.empty() ? Duration{} : fault.duration;
  });
  if (split == faults.end() || split->cut_links.empty()) {
    return;
  }
  SimulatedRuntime* const host = &partitioned_administrator_.get_host();
  const SimulatedRuntime* const neighbor =
      split->cut_links[random_.generate_below(split->cut_links.size())].first;
  for (const auto& [sender, receiver] : std::vector(split->cut_links)) {
    if (sender == neighbor) {
      split->cut_links.emplace_back(host, receiver);
    }
  }
  cluster_.get_driver().post_task(
      split->start + from_seconds(random_.generate_fraction() * to_seconds(split->duration)),
      [this] { partitioned_administrator_.force_black_at_relays(creators_[0]->get_environment()); });
}

CreatorEnvironment& RandomizedRun::select_steady_creator() {
  return creators_.at(random_.generate_below(steady_creators_.size()))->get_environment();
}

void RandomizedRun::remove_override() {
  wait_until(
      [this] {
        administrator_.undo_override();
        partitioned_administrator_.undo_override();
        return administrator_.is_idle() && partitioned_administrator_.is_idle();
      },
      kClientTimeout,
      [this] { return "an override is not acknowledged" + partitioned_administrator_.describe_failures(); });
  network_.run_for(kSettlingTime);
  for (SimulatedCreator* creator : creators_) {
    creator->get_environment().may_be_forced = false;
  }
}

void RandomizedRun::set_fault_active(const ScheduledFault& fault, bool is_active) {
  spdlog::info("{} of {}", is_active ? "begin" : "end", format_fault(fault));
  apply_fault(fault, is_active, network_, cluster_);
  if (is_always_corrupt(fault)) {
    quarantine_checker_.set_corrupt(*fault.host, is_active);
    admission_checker_.set_corrupt(fault.node.index, is_active);
  }
}

void RandomizedRun::set_faults_active(const std::vector<ScheduledFault>& faults, bool is_active) {
  for (const ScheduledFault& fault : faults) {
    set_fault_active(fault, is_active);
  }
}

void RandomizedRun::check_admission(TimePoint request_time) {
  double frames_per_second = 0;
  for (SimulatedCreator* creator : creators_) {
    frames_per_second += creator->is_live() ? creator->get_environment().group.frames_per_second : 0;
  }
  admission_checker_.check_admission(frames_per_second, request_time);
}

bool RandomizedRun::wait_until(const std::function<bool()>& condition, Duration timeout,
                               const std::function<std::string()>& describe_state) {
  for (const TimePoint deadline = network_.now() + timeout; !condition(); network_.run_for(kPollInterval)) {
    if (network_.now() > deadline) {
      violations_.record_violation(Property::kLiveness, fmt::format("after {} s without faults, {}",
                                                                    to_seconds(timeout), describe_state()));
      return false;
    }
  }
  return true;
}

bool RandomizedRun::must_wait_for_predecessor(SimulatedCreator& creator) {
  return cluster_.awaits_record(creator.get_environment().creator) &&
         count_mandatory_waits(cluster_).fence_count > kControllerMinorityCount;
}

bool RandomizedRun::wait_until_live() {
  const auto find_offline = [this] {
    return std::ranges::find_if(steady_creators_, [this](SimulatedCreator& creator) {
      return !creator.is_live() && !must_wait_for_predecessor(creator);
    });
  };
  return wait_until([&] { return find_offline() == steady_creators_.end(); }, kClientTimeout,
                    [&] { return "a creator is not live: " + find_offline()->format_state(); });
}

bool RandomizedRun::wait_until_idle() {
  const auto find_busy = [this] { return std::ranges::find_if_not(creators_, &SimulatedCreator::is_idle); };
  return wait_until([&] { return find_busy() == creators_.end(); }, kClientTimeout,
                    [&] { return "a creator has not finished: " + (*find_busy())->format_state(); });
}

void RandomizedRun::check_recovery() {
  spdlog::info("liveness phase");
  context_.is_steady = true;
  fault_end_time_ = network_.now();
  if (count_mandatory_waits(cluster_).join_count > kControllerMinorityCount) {
    // An administrator gives up the lost relays, and with them any direct override that only they hold.
    cluster_.get_driver().post_task(
        cluster_.get_config().registry.max_outage - kFaultPhaseDuration - 1s, [this] {
          partitioned_administrator_.undo_override();
          for (const SimulatedNode& node : cluster_.get_nodes(NodeKind::kController)) {
            std::ignore = node.controller->get_registry().forget_lost_relays();
          }
        });
  }
  context_.is_join_blocked = true;
  wait_for_lost_relays(&MandatoryWaits::join_count, kControllerMinorityCount);
  context_.is_join_blocked = false;
  check_visibility("after the random faults");
  wait_for_lost_reservations();
  if (!wait_until_ready() || !wait_until_live()) {
    return;
  }
  wait_for_lost_relays(&MandatoryWaits::fence_count, kControllerMinorityCount);
  if (!partitioned_administrator_.is_idle() && !partitioned_administrator_.is_forced()) {
    wait_for_lost_relays(&MandatoryWaits::roster_count, kControllerMinorityCount);
  }
  network_.run_for(kSettlingTime);
  remove_override();
  spdlog::info("liveness window");
  const FrameCounts earlier_counts = context_.frame_counts;
  network_.run_for(kLivenessWindow);
  expect_intact_streams(earlier_counts, "after recovery");
  check_write_latency();
  check_standbys();
  // The later phases stop controllers, so they need all of them.
  wait_for_lost_relays(&MandatoryWaits::join_count, 0);
  wait_for_lost_relays(&MandatoryWaits::fence_count, 0);
  wait_for_lost_relays(&MandatoryWaits::roster_count, 0);
}

void RandomizedRun::wait_for_lost_relays(std::uint32_t MandatoryWaits::*count, std::uint32_t max_count) {
  const auto has_ended = [&] { return count_mandatory_waits(cluster_).*count <= max_count; };
  if (!has_ended()) {
    spdlog::info("more than {} controllers must wait for lost relays", max_count);
    has_waited_for_lost_relays_ |= max_count > 0;
    const TimePoint deadline = fault_end_time_ + cluster_.get_config().registry.max_outage + kSettlingTime;
    wait_until(has_ended, deadline - network_.now(), [] { return "controllers still wait for lost relays"; });
    network_.run_for(kSettlingTime);
  }
}

void RandomizedRun::wait_for_lost_reservations() {
  if (!cluster_.get_discarded_identities().empty() && cluster_.are_nodes_ready() && !cluster_.is_ready() &&
      cluster_.find_leader()->get_status().binding_limit == "workers") {
    spdlog::info("the streams of lost relays may fill the pool");
    const TimePoint deadline = fault_end_time_ + kLostReservationDuration + kSettlingTime;
    wait_until([this] { return cluster_.is_ready(); }, deadline - network_.now(),
               [this] { return "the pool is still full: " + cluster_.format_state(); });
  }
}

void RandomizedRun::check_standbys() {
  const controller::Controller* const leader = cluster_.find_leader();
  if (leader == nullptr) {
    violations_.record_violation(Property::kLiveness, "no controller leads");
    return;
  }
  RecordingPeer client(cluster_.get_driver());
  for (const controller::StreamSummary& stream : leader->list_streams({}, SIZE_MAX)) {
    const wire::Placement& placement = stream.assignment.placement();
    RecordingConnection& standby = client.connect(placement.standby().address(), Role::kRelay);
    wire::Ping ping;
    ping.set_stream_id(placement.stream_id());
    send_proto(*standby.connection, MessageType::kPing, ping);
    const bool has_stream =
        network_.run_until([&] { return !standby.messages.empty(); }, 1s) &&
        parse_proto<wire::Pong>(standby.messages.front()).value_or(wire::Pong{}).has_stream();
    const auto is_unchanged = [&](const controller::StreamSummary& current) {
      return current.assignment.placement().generation() == placement.generation();
    };
    if (!has_stream && std::ranges::any_of(leader->list_streams({}, SIZE_MAX), is_unchanged)) {
      violations_.record_violation(Property::kStandby,
                                   fmt::format("the standby \"{}\" does not hold stream {:x}",
                                               placement.standby().address(), placement.stream_id()));
    }
  }
}

void RandomizedRun::check_write_latency() {
  SimulatedCreator& creator = steady_creators_.front();
  creator.write_face();
  if (!network_.run_until([&] { return !creator.has_registry_call(); },
                          cluster_.get_config().registry.lease)) {
    violations_.record_violation(Property::kWriteLatency,
                                 "a write without faults took longer than one lease");
  }
}

void RandomizedRun::drain_relay(std::uint32_t index) {
  spdlog::info("draining relay-{}", index);
  cluster_.drain_node({NodeKind::kRelay, index});
  wait_until(
      [&] {
        return !cluster_.get_node({NodeKind::kRelay, index}).relay;
      },
      kClientTimeout, [] { return "a relay is still draining"; });
}

void RandomizedRun::check_scaling() {
  const FrameCounts earlier_counts = context_.frame_counts;
  for (std::uint32_t count = draw_integer(random_, 1, scenario_.relay_count); count > 0; --count) {
    drain_relay(count - 1);
    cluster_.replace_node({NodeKind::kRelay, count - 1});
    wait_until_ready();
  }
  const std::uint32_t removed_count = draw_integer(random_, 0, scenario_.relay_count - 2);
  for (std::uint32_t index = 0; index < removed_count; ++index) {
    drain_relay(index);
  }
  for (std::uint32_t index = 0; index < bench::kControllerCount; ++index) {
    spdlog::info("restarting controller-{}", index);
    cluster_.restart_node({NodeKind::kController, index});
    network_.run_for(kSettlingTime);
  }
  network_.run_for(kSettlingTime);
  check_write_latency();
  check_standbys();
  for (std::uint32_t index = 0; index < removed_count; ++index) {
    cluster_.replace_node({NodeKind::kRelay, index});
  }
  wait_until_ready();
  expect_intact_streams(earlier_counts, "while relays were replaced, removed and added");
}

// In the smallest pools, canaries and the steady streams leave no room for a further stream.
bool RandomizedRun::is_filled_by_steady_streams() {
  if (!cluster_.are_nodes_ready()) {
    return false;
  }
  const controller::ControllerStatus status = cluster_.find_leader()->get_status();
  const double quorum_size = scenario_.verifier == VerifierKind::kWitness ? 2 : 1;
  const double dispatch_count =
      cluster_.get_config().transforms.front() == kOpaqueV1Path ? quorum_size + 1 : quorum_size;
  // With witness, a relay that has a stream also sends a canary for its held frames every 20 ms.
  const double hold_canary_rate =
      (quorum_size - 1) * 50 * std::min<double>(scenario_.relay_count, std::ssize(steady_creators_));
  const double canary_rate =
      scenario_.relay_count * scenario_.worker_count / to_seconds(kHealthyCanaryPeriod) + hold_canary_rate;
  const double capacity = quorum_size * get_pool_capacity(scenario_, cluster_.get_layout()) - canary_rate;
  return status.binding_limit == "workers" && status.capacity > 0.9 * capacity &&
         std::abs(status.admitted_load - dispatch_count * get_steady_frames_per_second()) < 1;
}

bool RandomizedRun::admit_small_stream() {
  SimulatedCreator& creator = surge_creators_.front();
  creator.get_environment().group.frames_per_second = 5;
  creator.set_publishing(true);
  const bool is_live =
      wait_until([&] { return creator.is_live(); }, kSettlingTime,
                 [&] { return "a small stream is not admitted: " + cluster_.format_state(); });
  creator.set_publishing(false);
  return is_live;
}

bool RandomizedRun::wait_until_ready() {
  const auto format_failure = [this] {
    return fmt::format("the cluster is not ready: {}; {} creators publish {:.0f} frames/s",
                       cluster_.format_state(), steady_creators_.size(), get_steady_frames_per_second());
  };
  return wait_until([this] { return cluster_.is_ready() || is_filled_by_steady_streams(); }, kRecoveryTimeout,
                    format_failure) &&
         (cluster_.is_ready() || admit_small_stream());
}

void RandomizedRun::check_fault_masking() {
  const FrameCounts earlier_counts = context_.frame_counts;
  const ScheduledFault fault = draw_maskable_fault(random_, cluster_);
  set_fault_active(fault, true);
  network_.run_for(fault.duration);
  set_fault_active(fault, false);
  network_.run_for(kSettlingTime);
  expect_intact_streams(earlier_counts, "with the single fault " + format_fault(fault));
}

void RandomizedRun::check_controller_outage() {
  const FrameCounts earlier_counts = context_.frame_counts;
  const std::vector<ScheduledFault> faults = draw_controller_outage(random_, cluster_);
  const std::string situation = "with the controller outage " + format_fault(faults.back());
  const TimePoint end_time = network_.now() + faults.back().duration;
  set_faults_active(faults, true);
  network_.run_for(faults.back().duration / 2);
  administrator_.force_black_at_relays(select_steady_creator());
  if (!network_.run_until([this] { return administrator_.is_forced(); }, kMaxForceBlackTime)) {
    violations_.record_violation(Property::kOverride, situation + ", the command did not succeed in time:" +
                                                          administrator_.describe_failures());
  }
  network_.run_until(end_time);
  set_faults_active(faults, false);
  network_.run_for(2 * kSettlingTime);
  remove_override();
  network_.run_for(kLivenessWindow);
  expect_intact_streams(earlier_counts, situation);
}

void RandomizedRun::check_pool_outage() {
  const std::vector<ScheduledFault> faults = draw_pool_outage(random_, cluster_);
  if (faults.empty()) {
    return;
  }
  const std::vector<ScheduledFault> controller_faults = random_.generate_below(3) == 0
                                                            ? std::vector<ScheduledFault>{}
                                                            : draw_controller_outage(random_, cluster_);
  // The controllers fail before the pool does, or after the leader has reacted.
  const Duration controller_fault_delay = from_seconds(
      std::max(0.0, 1.25 * random_.generate_fraction() - 0.25) * to_seconds(faults.back().duration));
  set_faults_active(faults, true);
  network_.run_for(controller_fault_delay);
  set_faults_active(controller_faults, true);
  network_.run_for(faults.back().duration - controller_fault_delay);
  set_faults_active(faults, false);
  check_visibility(controller_faults.empty() ? "after a pool outage"
                                             : "after a pool outage without controllers");
  set_faults_active(controller_faults, false);
  wait_until_settled();
}

double RandomizedRun::get_steady_frames_per_second() {
  double frames_per_second = 0;
  for (SimulatedCreator& creator : steady_creators_) {
    frames_per_second += creator.get_environment().group.frames_per_second;
  }
  return frames_per_second;
}

void RandomizedRun::check_lasting_partition() {
  const auto needed_relay_count = static_cast<std::uint32_t>(
      std::ceil(get_steady_frames_per_second() / cluster_.get_config().relay.max_frames_per_second));
  if (needed_relay_count >= scenario_.relay_count) {
    return;
  }
  const ScheduledFault fault = draw_disabling_partition(
      random_, cluster_, draw_integer(random_, 1, scenario_.relay_count - needed_relay_count));
  set_fault_active(fault, true);
  check_visibility("into a partition that disables some relays");
  set_fault_active(fault, false);
  wait_until_settled();
}

void RandomizedRun::wait_until_settled() {
  if (wait_until_ready() && wait_until_live()) {
    network_.run_for(2 * kSettlingTime);
  }
}

void RandomizedRun::check_visibility(const std::string& situation) {
  const TimePoint deadline = network_.now() + kMaxRecoveryTime;
  // A stream that replaces another must wait until no relay can show that one, which takes a lease from the
  // end of the faults or of a mandatory wait. With the default lease, its deadline is the same.
  std::map<const SimulatedCreator*, TimePoint> successor_deadlines;
  TimePoint lease_start_time = network_.now();
  TimePoint last_deadline = deadline;
  for (; network_.now() < deadline + kLivenessWindow; network_.run_for(kPollInterval)) {
    if (count_mandatory_waits(cluster_).fence_count > kControllerMinorityCount) {
      lease_start_time = network_.now();
    }
    for (SimulatedCreator& candidate : steady_creators_) {
      if (network_.now() <= lease_start_time + cluster_.get_config().registry.lease &&
          cluster_.awaits_record(candidate.get_environment().creator)) {
        last_deadline = std::max(deadline, network_.now() + kMaxRecoveryTime - RegistryConfig().lease);
        successor_deadlines[&candidate] = last_deadline;
      }
    }
  }
  network_.run_until(last_deadline + kLivenessWindow);
  const auto creator = std::ranges::find_if(steady_creators_, [&](SimulatedCreator& candidate) {
    return candidate.is_impaired_since(successor_deadlines.emplace(&candidate, deadline).first->second) &&
           !must_wait_for_predecessor(candidate);
  });
  if (creator == steady_creators_.end()) {
    return;
  }
  const std::string state = creator->format_state() + "; " + cluster_.format_state();
  const bool has_recovered = network_.run_until(
      [&] { return !creator->is_impaired_since(network_.now() - kLivenessWindow); }, kClientTimeout);
  violations_.record_violation(
      Property::kRecovery,
      fmt::format("{} s {}, a stream is not visible: {}; it {} after {:.1f} s", to_seconds(kMaxRecoveryTime),
                  situation, state, has_recovered ? "recovers" : "has not recovered",
                  to_seconds(network_.now() - kLivenessWindow - deadline + kMaxRecoveryTime)));
}

void RandomizedRun::expect_intact_streams(FrameCounts earlier_counts, const std::string& situation) {
  const std::uint64_t blank_count = context_.frame_counts.blank - earlier_counts.blank;
  if (blank_count > 0 || !std::ranges::all_of(steady_creators_, &SimulatedCreator::is_live)) {
    violations_.record_violation(
        Property::kLiveness,
        fmt::format("{}, a stream stopped or had blank frames: {} blank, {} verified", situation, blank_count,
                    context_.frame_counts.verified - earlier_counts.verified));
  }
}

void RandomizedRun::check_shutdown() {
  spdlog::info("shutdown phase");
  for (SimulatedCreator* creator : creators_) {
    creator->set_publishing(false);
  }
  if (!wait_until_idle()) {
    return;
  }
  for (SimulatedCreator* creator : creators_) {
    creator->check_registration();
  }
  wait_until_idle();
  wait_until(
      [this] {
        return cluster_.find_leader() != nullptr && cluster_.find_leader()->get_status().stream_count == 0;
      },
      kClientTimeout, [this] { return "capacity is still reserved: " + cluster_.format_state(); });
  const auto find_subscribed = [this] {
    return std::ranges::find_if(creators_, &SimulatedCreator::has_streams);
  };
  wait_until([&] { return find_subscribed() == creators_.end(); }, kAbandonedSubscriberTimeout,
             [&] { return "a subscriber still waits: " + (*find_subscribed())->format_state(); });
}

}  // namespace privacy_relay::simulation
