#pragma once

#include "base/types.h"

namespace privacy_relay::registry {

// Decides whether new relays may replace a roster of which no relay answers. The lost relays may hold the
// only copies of a direct force-black, and no timeout disproves that (journal/direct-force-black-lost.md).
class LostRelayGuard {
 public:
  explicit LostRelayGuard(Duration lease) : lease_(lease) {}

  // To an admitted relay, which may receive an override afterwards.
  void record_grant(TimePoint now) {
    if (now > last_grant_time_ + lease_) {
      contact_start_time_ = now;
    }
    last_grant_time_ = now;
    may_replace_roster_ = false;
  }

  // Of an admitted relay that was responsive. It has crashed, so no later direct force-black succeeds. A
  // controller that was paused also reads old requests and then a disconnection, which proves nothing.
  void record_disconnection(TimePoint now) {
    may_replace_roster_ =
        may_replace_roster_ || (now < last_grant_time_ + lease_ && now > contact_start_time_ + lease_ / 4);
  }

  // An administrator has given up the lost relays, or another controller has admitted a new one.
  void allow_replacement() { may_replace_roster_ = true; }
  [[nodiscard]] bool may_replace_roster() const { return may_replace_roster_; }

 private:
  Duration lease_;
  TimePoint last_grant_time_ = TimePoint::min();
  TimePoint contact_start_time_;
  bool may_replace_roster_ = false;
};

}  // namespace privacy_relay::registry
