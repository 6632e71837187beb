#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>

#include "controller/admission/placement_service.h"
#include "controller/admission/request_forwarder.h"

namespace privacy_relay::controller {

// The authorized placement requests of one controller. It passes them to the PlacementService, and those that
// need the leader on to it, only as fast as they complete, so an overload waits here and not in the store's
// queue. Resumes go first, and a request whose client has disconnected costs nothing further. A request with
// accepts_pending also waits here through an election.
class AdmissionQueue {
 public:
  struct Context {
    Runtime& runtime;
    const Election& election;
    const std::unique_ptr<Leader>& leader;  // Null while this controller does not lead.
    PlacementService& service;
    RequestForwarder& forwarder;
    RequestCounters& counters;
  };

  AdmissionQueue(const Context& context, const Metrics& metrics);

  void add_request(ClientRequest request);

 private:
  enum class LeaderState : std::uint8_t {
    kReady,
    kRenewing,  // This controller leads, and its renewal is late. Until then it resumes streams and admits
                // none.
    kExpected,  // An election or a rebuild is in progress.
    kUnreachable,
  };
  struct Entry {
    ClientRequest request;
    std::uint64_t serial = 0;
    bool is_answered = false;
  };
  using EntryPointer = std::shared_ptr<Entry>;
  // By arrival time, so that the clients of the leader and of the followers wait equally long.
  using Queue = absl::btree_map<std::pair<TimePoint, std::uint64_t>, EntryPointer>;

  void enqueue_entry(const EntryPointer& entry);
  void schedule_step(TimePoint time);
  void run_step();
  // Returns false if the first entry of `queue` has to wait.
  [[nodiscard]] bool serve_first_entry(Queue& queue, LeaderState state, TimePoint now);
  void start_request(const EntryPointer& entry);
  void forward_request(const EntryPointer& entry, const wire::PlacementResponse& refusal);
  void refuse_request(const EntryPointer& entry);
  void complete_request(const EntryPointer& entry, const wire::PlacementResponse& response);
  void finish_running(const Entry& entry);
  void send_pending_notices(LeaderState state, TimePoint now);
  [[nodiscard]] LeaderState get_leader_state() const;
  [[nodiscard]] std::size_t get_running_limit() const;
  [[nodiscard]] std::size_t count_entries() const;

  Context context_;
  prometheus::Gauge& length_gauge_;
  std::array<Queue, 3> queues_;  // Resumes, lookups and admissions, in the order of service.
  std::uint64_t last_serial_ = 0;
  // The admissions and resumes that have left the queue recently and have no answer, by serial.
  absl::btree_set<std::uint64_t> running_serials_;
  std::deque<std::pair<TimePoint, std::uint64_t>> recent_starts_;  // Those of the last kMaxRunningTime.
  absl::btree_map<std::pair<TimePoint, std::uint64_t>, std::weak_ptr<Entry>> notice_times_;
  TimePoint next_forward_time_ = TimePoint::min();
  TimePoint step_time_ = TimePoint::max();
  std::unique_ptr<Timer> step_timer_;
};

}  // namespace privacy_relay::controller
