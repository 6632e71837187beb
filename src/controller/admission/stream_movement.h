#pragma once

#include <functional>
#include <set>

#include "controller/admission/outlier_detector.h"
#include "controller/admission/rebalancer.h"
#include "foundation/base/request_quotas.h"

namespace privacy_relay::controller {

// Moves running streams between relays for one term, in one slow loop and at the request of publishers.
class StreamMovement {
 public:
  // Sends a LeaderAnnouncement to one relay.
  using Announce = std::function<void(const RelayMember&)>;

  StreamMovement(Runtime& runtime, AdmittedStreams& table, RelayAllocations& allocations,
                 StreamInstaller& installer, Announce announce, const Metrics& metrics);

  void add_relay(const RelayMember& node);
  void handle_load(const RelayMember& node);
  // Call it once the table holds the relays' inventories.
  void finish_rebuild() { is_rebuilt_ = true; }
  // Call it every second.
  void expire_unusable_lists();
  // The next repair replaces a listed standby. A listed primary hands over. `quota` is the creator's.
  void record_unusable_relays(StreamId id, const wire::ResumeRequest& request, RateLimiter& quota);

  void fill_announcement(const RelayMember& node, wire::LeaderAnnouncement& announcement);
  [[nodiscard]] std::string describe_ejection(const RelayAllocation& relay) {
    return outliers_.describe_ejection(relay);
  }

 private:
  Runtime& runtime_;
  AdmittedStreams& table_;
  RelayAllocations& allocations_;
  Announce announce_;
  bool is_rebuilt_ = false;
  std::set<std::pair<TimePoint, StreamId>> unusable_list_expiries_;
  Rebalancer rebalancer_;
  OutlierDetector outliers_;
  PeriodicTimer round_timer_;
};

}  // namespace privacy_relay::controller
