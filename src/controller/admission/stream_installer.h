#pragma once

#include <functional>
#include <map>
#include <vector>

#include "controller/admission/admitted_streams.h"

namespace privacy_relay::controller {

// Changes placements, tells the relays, and tells waiting clients once the relays have confirmed.
// Every change of a stream's relays goes through this class, which keeps the allocations in step.
class StreamInstaller {
 public:
  // Receives null if the stream was removed or its relays did not confirm in time.
  using InstalledCallback = std::function<void(const AdmittedStream*)>;

  StreamInstaller(Runtime& runtime, std::uint64_t term, AdmittedStreams& table);

  // Issues a placement with a new generation. Requires a primary.
  void place_stream(AdmittedStream& stream, RelayPair pair);
  // Installs the stream on `relay`, which must be available and outside the placement, as its candidate.
  void propose_standby(AdmittedStream& stream, RelayAllocation& relay) const;
  // Releases the candidate, if there is one. So does every change of the relays.
  void withdraw_candidate(AdmittedStream& stream) const;
  // Gives a placement of an earlier term a generation of this one. The relays that knew a later placement
  // may be lost, and a client that has it would ignore this one forever.
  void renew_generation(AdmittedStream& stream);
  // Takes over a placement that an earlier leader issued. It is sent only by send_assignments().
  void adopt_placement(AdmittedStream& stream, const wire::Placement& placement, RelayPair pair);
  // Sends the assignment to each relay of the pair that has not been sent this generation.
  void send_assignments(AdmittedStream& stream) const;
  // Sends the assignment again to the candidate, if there is one.
  void repeat_candidate_assignment(const AdmittedStream& stream) const;
  void request_hand_over(const AdmittedStream& stream) const;
  // See wire::ReleaseStream for `needs_confirmation`.
  void remove_stream(AdmittedStream& stream, wire::ReleaseReason reason, bool needs_confirmation);
  void send_release(const RelayAllocation& relay, const wire::Placement& placement,
                    wire::ReleaseReason reason, bool needs_confirmation = false) const;

  void await_installation(AdmittedStream& stream, InstalledCallback on_installed);
  void notify_if_installed(AdmittedStream& stream);
  // Fails the callbacks whose deadline is before `now`.
  void expire_waiters(TimePoint now);

 private:
  struct Waiters {
    TimePoint deadline;
    std::vector<InstalledCallback> callbacks;
  };

  void set_relays(AdmittedStream& stream, RelayPair pair) const;
  void send_assignment(const RelayAllocation& relay, const AdmittedStream& stream, bool hand_over) const;
  void notify_waiters(StreamId id, const AdmittedStream* stream);

  Runtime& runtime_;
  std::uint64_t term_;
  std::uint64_t last_generation_;
  AdmittedStreams& table_;
  std::map<StreamId, Waiters> waiters_;
  TimePoint next_deadline_ = TimePoint::min();  // No later than that of any waiter.
};

}  // namespace privacy_relay::controller
