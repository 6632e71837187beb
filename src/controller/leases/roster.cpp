#include "controller/leases/roster.h"

namespace privacy_relay::registry {

void Roster::load_roster(const wire::StoredRoster& roster, std::uint64_t first_version) {
  version_ = first_version;
  set_stored_roster(roster);
}

wire::StoredRoster Roster::plan_roster(Observation observation) const {
  RelaySet& active_relays = observation.active_relays;
  const RelaySet unadmitted_relays(stored_roster_.unadmitted_relays().begin(),
                                   stored_roster_.unadmitted_relays().end());
  RelaySet admitted_relays = admitted_relays_;
  if (observation.have_delegations_expired || departed_relays_ == admitted_relays_) {
    admitted_relays = active_relays;
  } else if (observation.has_responsive_relay) {
    if (acknowledged_version_ == version_) {
      admitted_relays.insert(unadmitted_relays.begin(), unadmitted_relays.end());
    }
    std::erase_if(admitted_relays, [&](const std::string& relay) {
      return !observation.has_earlier_leases && !active_relays.contains(relay);
    });
  }
  // A relay stays listed in the write that ends its admission, because it gets leases until that is stored.
  RelaySet& listed_relays = active_relays;
  listed_relays.insert(admitted_relays_.begin(), admitted_relays_.end());
  if (observation.has_earlier_leases) {
    listed_relays.insert(unadmitted_relays.begin(), unadmitted_relays.end());
  }
  wire::StoredRoster roster;
  roster.set_is_complete(stored_roster_.is_complete() || !observation.has_earlier_leases);
  for (const std::string& relay : listed_relays) {
    *(admitted_relays.contains(relay) ? roster.add_admitted_relays() : roster.add_unadmitted_relays()) =
        relay;
  }
  return roster;
}

void Roster::set_stored_roster(const wire::StoredRoster& roster) {
  if (roster.SerializeAsString() != stored_roster_.SerializeAsString()) {
    stored_roster_ = roster;
    admitted_relays_ = {roster.admitted_relays().begin(), roster.admitted_relays().end()};
    std::erase_if(departed_relays_, [this](const std::string& relay) { return !is_admitted(relay); });
    ++version_;
  }
}

void Roster::add_acknowledgment(const std::string& relay, std::uint64_t version) {
  if (is_admitted(relay)) {
    acknowledged_version_ = std::max(acknowledged_version_, version);
  }
}

void Roster::set_departed(const std::string& relay, bool has_departed) {
  if (has_departed && is_admitted(relay)) {
    departed_relays_.insert(relay);
  } else {
    departed_relays_.erase(relay);
  }
}

}  // namespace privacy_relay::registry
