#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "controller/records.pb.h"
#include "protocol/runtime.h"
#include "store/client/store.h"

namespace privacy_relay::controller {

// Elects the admission leader by compare-and-swap of one store key. Each term has at most one leader.
// Timing affects only availability: a replaced leader may not know it yet, and relays fence it by term.
// A leader that cannot reach the store stays in office.
class Election {
 public:
  struct Term {
    std::uint64_t number = 0;
    double previous_frames_per_second = 0;  // The load that the previous leader had admitted.
    bool has_stream_records = false;        // See LeaderRecord.
    std::uint64_t settled_revision = 0;
  };

  struct Callbacks {
    std::function<void(const Term&)> on_elected;
    std::function<void()> on_deposed;
    // While it returns false, this controller neither renews nor takes over.
    std::function<bool()> can_lead;
    // A leader without a relay stays in office only until another controller has one.
    std::function<bool()> has_relay;
    // True while the leader answers this controller directly.
    std::function<bool()> is_leader_responsive;
    std::function<bool()> has_stream_records;
    std::function<std::uint64_t()> get_settled_revision;
    std::function<double()> get_admitted_frames_per_second;
  };

  Election(Runtime& runtime, store::Store& store, std::size_t controller_index, std::size_t controller_count,
           Callbacks callbacks);

  // Reports a term that a relay has seen. A leader with a lower one is deposed.
  void observe_term(std::uint64_t term);
  // Reports a term that another controller knew before it had contact with this process. After a rollback of
  // the store, this one may have won it a second time, so it leads only in a higher term.
  void observe_earlier_term(std::uint64_t term);
  // Leaves the election permanently. `on_done` runs once the store has answered, or at once for a follower.
  void resign(std::function<void()> on_done);

  // Reports a request from a controller that regards this one as the leader.
  void observe_follower() { confirmation_time_ = runtime_.now(); }
  // True if neither the store nor a follower has confirmed this leader for as long as a takeover needs.
  [[nodiscard]] bool may_be_replaced() const;
  // True if the last renewal is too recent for a takeover. A follower's request does not prove that: the
  // follower may be cut off from the store too, or be about to take over.
  [[nodiscard]] bool is_sole_leader() const;

  // On a follower: when it last saw that the leader's key had changed.
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }

  // True if the leader had no relay at its last renewal. is_sole_leader() does not count such a renewal.
  [[nodiscard]] bool is_leader_without_relay() const { return record_.has_no_relay(); }

  // See LeaderRecord.
  [[nodiscard]] bool has_stream_records() const { return record_.has_stream_records(); }

  // Of the last round; empty if the store answered.
  [[nodiscard]] const std::string& get_store_error() const { return store_error_; }
  // The highest term known.
  [[nodiscard]] std::uint64_t get_term() const { return highest_term_; }
  // The other controller that the store last named as the leader.
  [[nodiscard]] std::optional<std::size_t> find_other_leader() const {
    const bool is_known = record_.term() > 0 && record_.controller_index() != controller_index_;
    return is_known && !is_leader_ ? std::optional<std::size_t>(record_.controller_index()) : std::nullopt;
  }

 private:
  void run_round();
  [[nodiscard]] bool should_take_over() const;
  [[nodiscard]] store::StoreTransaction create_swap(std::uint64_t term) const;
  void handle_result(const store::StoreResult& result, bool is_write, TimePoint request_time);
  void step_down();

  Runtime& runtime_;
  store::Store& store_;
  std::uint32_t controller_index_;
  std::size_t controller_count_;
  std::uint64_t incarnation_;
  Callbacks callbacks_;
  std::unique_ptr<Timer> round_timer_;

  wire::LeaderRecord record_;
  std::int64_t record_revision_ = 0;
  std::string store_error_;
  // For how long the term has not been renewed, counting only time in which the store was responsive.
  Duration unchanged_duration_{};
  std::optional<TimePoint> last_read_at_;  // Empty until a read succeeds, and again after an error.
  TimePoint confirmation_time_ = TimePoint::min();
  TimePoint renewal_time_ = TimePoint::min();  // Not later than the commit of the last renewal.
  std::uint64_t highest_term_ = 0;
  std::uint64_t last_own_term_ = 0;
  bool is_leader_ = false;
  bool has_resigned_ = false;
};

}  // namespace privacy_relay::controller
