// Decides how many workers a relay uses, and which. See journal/worker-subsets.md.
#pragma once

#include <functional>

#include "relay/dispatch/worker_directory.h"

namespace privacy_relay::dispatch {

// The number of working members that the relay's recent peak load calls for.
class SubsetSize {
 public:
  struct Load {
    double frames_per_slot =
        0;  // The frames sent since the last call, each divided by its worker's slot count.
    double service_seconds = 0;  // The mean round trip without the wait for a slot; 0 if unknown.
    double workers_per_relay = 0;
  };

  // Returns true if the size has changed.
  bool record_load(Duration elapsed, const Load& load);

  [[nodiscard]] std::size_t get_member_count() const { return member_count_; }
  // Also covers members that have failed, and former members that still hold faces.
  [[nodiscard]] std::size_t get_connection_limit() const;

 private:
  static constexpr std::size_t kMinMemberCount = 30;

  std::size_t member_count_ = kMinMemberCount;
  double service_seconds_ = 0;
  double busy_worker_count_ = 0;
  double peak_busy_worker_count_ = 0;
};

// Offers the directory's candidates to `add_member`, most preferred first, until it has returned true for
// enough of them. It returns false for a worker that has failed, which is thereby replaced.
void select_subset(const WorkerDirectory& directory, const SubsetSize& size,
                   const std::function<bool(const WorkerDirectory::Candidate&)>& add_member);

}  // namespace privacy_relay::dispatch
