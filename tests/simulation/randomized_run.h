// One seeded run: a random cluster, load and fault schedule, checked against P1 to P5, then a liveness phase.
#pragma once

#include <list>
#include <vector>

#include "simulation/admission_checker.h"
#include "simulation/fault_schedule.h"
#include "simulation/mandatory_waits.h"
#include "simulation/quarantine_checker.h"
#include "simulation/simulated_administrator.h"
#include "simulation/simulated_creator.h"
#include "simulation/succession_checker.h"

namespace privacy_relay::simulation {

class RandomizedRun {
 public:
  explicit RandomizedRun(std::uint64_t seed);
  // Nodes send messages while they are destroyed, which is after the checkers are.
  ~RandomizedRun() { network_.set_send_interceptor({}); }

  // Runs all phases. Afterwards get_violations() is the verdict.
  void run_all_phases();

  // The phases, in order. Tests call them separately, to break a promise in between.
  void start_load();
  void inject_faults();
  void check_recovery();
  void check_fault_masking();
  void check_controller_outage();
  void check_pool_outage();
  void check_lasting_partition();
  void check_scaling();
  void check_shutdown();
  // Asks the standby of every stream in the leader's table whether it holds that stream.
  void check_standbys();
  // Checks that every admitted stream is visible from 5 s after the call.
  void check_visibility(const std::string& situation);
  // Checks that a face write is acknowledged within one lease.
  void check_write_latency();

  // Makes the creators beyond the steady load go live at once, or end their streams.
  void set_surge(bool is_active);
  // `interceptor` runs after the checkers have seen the message.
  void set_send_interceptor(SimulatedNetwork::SendInterceptor interceptor) {
    interceptor_ = std::move(interceptor);
  }

  [[nodiscard]] const ViolationLog& get_violations() const { return violations_; }
  // True if a majority of controllers had to wait for lost relays, which delayed the checks of the recovery.
  [[nodiscard]] bool has_waited_for_lost_relays() const { return has_waited_for_lost_relays_; }
  [[nodiscard]] const FrameCounts& get_frame_counts() const { return context_.frame_counts; }
  [[nodiscard]] SimulatedNetwork& get_network() { return network_; }
  [[nodiscard]] SimulatedCluster& get_cluster() { return cluster_; }
  [[nodiscard]] SuccessionChecker& get_succession_checker() { return succession_checker_; }
  [[nodiscard]] QuarantineChecker& get_quarantine_checker() { return quarantine_checker_; }
  [[nodiscard]] AdmissionChecker& get_admission_checker() { return admission_checker_; }
  [[nodiscard]] std::list<SimulatedCreator>& get_steady_creators() { return steady_creators_; }

 private:
  void create_creators(std::list<SimulatedCreator>& creators, double total_frames_per_second,
                       double rate_factor);
  void set_fault_active(const ScheduledFault& fault, bool is_active);
  void set_faults_active(const std::vector<ScheduledFault>& faults, bool is_active);
  // Issues force-black at the relays during the longest split of `faults`, from one side of it.
  void schedule_partitioned_override(std::vector<ScheduledFault>& faults);
  void check_admission(TimePoint request_time);
  // Records a liveness violation with `describe_state()` unless `condition` becomes true within `timeout`.
  bool wait_until(const std::function<bool()>& condition, Duration timeout,
                  const std::function<std::string()>& describe_state);
  // Records a liveness violation if a stream has stopped or `earlier_counts` has fewer blank frames.
  void expect_intact_streams(FrameCounts earlier_counts, const std::string& situation);
  [[nodiscard]] CreatorEnvironment& select_steady_creator();
  [[nodiscard]] double get_steady_frames_per_second();
  // Afterwards a forced frame counts as blank.
  void remove_override();
  // Waits while more than `max_count` controllers are in the state that `count` counts.
  void wait_for_lost_relays(std::uint32_t MandatoryWaits::*count, std::uint32_t max_count);
  // Waits while the pool is full after the loss of a relay with its disk.
  void wait_for_lost_reservations();
  // True if the creator's new stream must wait, because lost relays could still show its predecessor.
  [[nodiscard]] bool must_wait_for_predecessor(SimulatedCreator& creator);
  void drain_relay(std::uint32_t index);
  [[nodiscard]] bool is_filled_by_steady_streams();
  // Shows that admission works although no stream of the usual size fits.
  bool admit_small_stream();
  bool wait_until_ready();
  void wait_until_settled();
  bool wait_until_idle();
  bool wait_until_live();

  bench::Random random_;
  bench::Scenario scenario_;
  SimulatedNetwork network_;
  SimulatedCluster cluster_;
  SimulatedFaceClient faces_{cluster_};
  ViolationLog violations_;
  SuccessionChecker succession_checker_{cluster_, violations_};
  QuarantineChecker quarantine_checker_{network_, violations_};
  AdmissionChecker admission_checker_{cluster_, scenario_, violations_};
  SimulatedNetwork::SendInterceptor interceptor_;
  ClientContext context_;
  TimePoint fault_end_time_;
  bool has_waited_for_lost_relays_ = false;
  std::list<SimulatedCreator> steady_creators_;
  std::list<SimulatedCreator> surge_creators_;
  std::vector<SimulatedCreator*> creators_;
  SimulatedAdministrator administrator_{cluster_};
  SimulatedAdministrator partitioned_administrator_{cluster_};  // Forces only the first creator.
};

}  // namespace privacy_relay::simulation
