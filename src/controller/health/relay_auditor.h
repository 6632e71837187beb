#pragma once

#include <functional>

#include "controller/health/membership.h"

namespace privacy_relay {

// Keeps one faulty relay from emptying the worker pool. A relay that sees workers fail which other relays
// see working becomes an outlier: it is drained until it agrees with them again. Of its evidence, only the
// first wrong canaries after a passed one count; the later ones trigger canaries from the others.
class RelayAuditor {
 public:
  struct Callbacks {
    std::function<void(WorkerMember&)> on_deferred_wrong_canary;
    std::function<void(RelayMember&)> on_outlier_changed;
  };

  RelayAuditor(Membership& membership, Callbacks callbacks);

  // Returns false if the wrong canary is not to be applied now. A deferred one is applied within a second,
  // unless the relay has become an outlier by then.
  [[nodiscard]] bool record_wrong_canary(TimePoint now, RelayMember& relay, WorkerMember& worker);
  void record_pass(RelayMember& relay);
  void evaluate_relays(TimePoint now);
  // Call it before the record is erased.
  void remove_relay(RelayMember& relay) { apply_deferred_evidence(relay); }

  // True if the live relays that are not outliers all belong to one process.
  [[nodiscard]] bool has_one_source() const { return has_one_source_; }

 private:
  [[nodiscard]] bool accuses_many_workers(const RelayMember& relay) const;
  void apply_deferred_evidence(RelayMember& relay);

  Membership& membership_;
  Callbacks callbacks_;
  bool has_one_source_ = false;
};

}  // namespace privacy_relay
