/*
 * The rosters of README.md and one direct force-black.
 * Property: once the command has succeeded, every relay with a majority of leases has the override.
 *
 * Every step is optional, so the search includes all partitions, of the administrator too. It has no clock: a lease
 * can end at any point, and no controller reaches the timeout after which it starts a new roster.
 * Sets of relays are bit masks. At the start, all relays but the last are admitted.
 *
 * Each MUTANT_ macro removes one rule of the protocol and must produce a counterexample.
 */

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define FIRST_RELAYS (BIT(RELAYS - 1) - 1)
#define CONTROLLER (_pid / RELAYS)
#define RELAY (_pid % RELAYS)
#ifdef MUTANT_ONE_ROSTER_IS_ENOUGH
#define ROSTER_QUORUM 1
#else
#define ROSTER_QUORUM (CONTROLLERS / 2 + 1)
#endif
#ifdef MUTANT_STORED_OVERRIDE_IS_NOT_REPORTED
#define REPORTERS direct_holders
#else
#define REPORTERS (direct_holders | disk_holders)
#endif

/* By controller. The roster is in the store. `next_listed` and `next_admitted` are a write in flight. */
byte listed[CONTROLLERS] = FIRST_RELAYS, admitted[CONTROLLERS] = FIRST_RELAYS, version[CONTROLLERS] = 1;
byte next_listed[CONTROLLERS] = FIRST_RELAYS, next_admitted[CONTROLLERS] = FIRST_RELAYS;
byte leased[CONTROLLERS] = FIRST_RELAYS;
bool is_acknowledged[CONTROLLERS], has_direct_override[CONTROLLERS], has_stored_override[CONTROLLERS];
bool roster_has_override[CONTROLLERS], next_roster_has_override[CONTROLLERS];
bool is_override_stored;

/* The relays. `known_versions` is by link, and 0 after a restart. */
byte known_versions[CONTROLLERS * RELAYS] = 1, known_lists[CONTROLLERS * RELAYS] = FIRST_RELAYS;
byte direct_holders, record_holders, disk_holders;

/* The administrator, by controller */
byte confirmed[CONTROLLERS], newest_version[CONTROLLERS], newest_list[CONTROLLERS];
bool has_succeeded;

hidden byte c, r, count, active_relays;

inline check_property() {
  for (r : 0 .. RELAYS - 1) {
    count = 0;
    for (c : 0 .. CONTROLLERS - 1) { count = count + HAS(leased[c], r) }
#ifdef MUTANT_NO_RELAY_JOINS_AFTER_SUCCESS
    /* Not a protocol change: its counterexample shows that the property does not hold vacuously. */
    assert(!(has_succeeded && count > CONTROLLERS / 2 && !HAS(newest_list[0], r)))
#else
    assert(!(has_succeeded && count > CONTROLLERS / 2 && !HAS(direct_holders | record_holders, r)))
#endif
  }
  skip  /* A d_step cannot end with a loop. */
}

inline commit_roster() {
  listed[CONTROLLER] = next_listed[CONTROLLER];
  admitted[CONTROLLER] = next_admitted[CONTROLLER];
  roster_has_override[CONTROLLER] = next_roster_has_override[CONTROLLER];
  /* A controller that has restarted during the write adopts this roster only by reading it. */
  has_direct_override[CONTROLLER] =
      has_direct_override[CONTROLLER] || (roster_has_override[CONTROLLER] && !has_stored_override[CONTROLLER]);
  version[CONTROLLER]++;
  is_acknowledged[CONTROLLER] = false
}

/* The relay of this link requests a lease, and the controller starts a write of its roster. */
inline write_roster() {
#ifdef MUTANT_ROSTER_FOLLOWS_CONTACT
  active_relays = BIT(RELAY);
#else
  active_relays = BIT(RELAY) | leased[CONTROLLER];
#endif
#ifdef MUTANT_REMOVAL_IN_ONE_WRITE
  next_listed[CONTROLLER] = active_relays;
#else
  next_listed[CONTROLLER] = active_relays | admitted[CONTROLLER];
#endif
#ifdef MUTANT_JOIN_WITHOUT_ACKNOWLEDGMENT
  next_admitted[CONTROLLER] = active_relays & listed[CONTROLLER];
#else
  next_admitted[CONTROLLER] = active_relays & (is_acknowledged[CONTROLLER] -> listed[CONTROLLER] : admitted[CONTROLLER]);
#endif
#if defined(RESTARTS) && !defined(MUTANT_JOIN_BEFORE_OVERRIDE_IS_STORED)
  next_roster_has_override[CONTROLLER] = has_direct_override[CONTROLLER];
#endif
#ifndef RESTARTS
  commit_roster()
#endif
}

inline answer_administrator() {
  direct_holders = direct_holders | (BIT(RELAY) & ~record_holders);
#ifndef MUTANT_SUCCESS_WITHOUT_DISK
  disk_holders = disk_holders | BIT(RELAY);
#endif
  count = 0;
  for (c : 0 .. CONTROLLERS - 1) {
#ifdef MUTANT_RESTARTED_RELAY_CONFIRMS
    confirmed[c] = confirmed[c] | BIT(RELAY);
#else
    confirmed[c] = confirmed[c] | (known_versions[c * RELAYS + RELAY] > 0 -> BIT(RELAY) : 0);
#endif
    if
    :: known_versions[c * RELAYS + RELAY] > newest_version[c] ->
       newest_version[c] = known_versions[c * RELAYS + RELAY];
       newest_list[c] = known_lists[c * RELAYS + RELAY]
    :: else
    fi;
    count = count + (newest_list[c] != 0 && (newest_list[c] & ~confirmed[c]) == 0)
  }
  has_succeeded = count >= ROSTER_QUORUM;
  check_property()
}

active [CONTROLLERS * RELAYS] proctype run_link() {
end:
  do
  :: d_step { version[CONTROLLER] < VERSIONS -> write_roster() }
  :: d_step { HAS(admitted[CONTROLLER], RELAY) ->  /* The roster, and its acknowledgment after the relay's overrides */
       known_versions[_pid] = version[CONTROLLER];
       known_lists[_pid] = listed[CONTROLLER];
       has_direct_override[CONTROLLER] =
           !has_stored_override[CONTROLLER] && (has_direct_override[CONTROLLER] || HAS(REPORTERS, RELAY));
       is_acknowledged[CONTROLLER] = true
     }
  :: d_step { HAS(admitted[CONTROLLER], RELAY) ->  /* A grant */
       leased[CONTROLLER] = leased[CONTROLLER] | BIT(RELAY);
       known_versions[_pid] = version[CONTROLLER];
       known_lists[_pid] = listed[CONTROLLER];
       direct_holders = direct_holders | (has_direct_override[CONTROLLER] << RELAY);
       record_holders = record_holders | (has_stored_override[CONTROLLER] << RELAY);
       check_property()
     }
  :: d_step { RELAY == 0 && has_direct_override[CONTROLLER] ->
       is_override_stored = true;
       has_stored_override[CONTROLLER] = true;
       has_direct_override[CONTROLLER] = false
     }
  :: d_step { CONTROLLER == 0 && !has_succeeded -> answer_administrator() }
#ifdef RESTARTS  /* The relays that can restart. Requires CONTROLLERS == 1. */
  :: d_step { next_listed[0] != listed[0] || next_admitted[0] != admitted[0] -> commit_roster() }
  :: d_step { leased[0] = leased[0] & ~BIT(RELAY) }
  :: d_step { RELAY == 0 && HAS(direct_holders, RELAY) ->  /* Another controller stores the override, and tells only this relay. */
       is_override_stored = true;
       record_holders = record_holders | BIT(RELAY);
#ifdef MUTANT_DISK_DROPS_STORED_OVERRIDE
       disk_holders = disk_holders & ~BIT(RELAY);
#endif
       direct_holders = direct_holders & ~BIT(RELAY)
     }
  :: d_step { HAS(RESTARTS, RELAY) ->  /* The relay restarts. */
       leased[0] = leased[0] & ~BIT(RELAY);
       known_versions[_pid] = 0;
       known_lists[_pid] = 0;
       record_holders = record_holders & ~BIT(RELAY);
       direct_holders = (direct_holders & ~BIT(RELAY)) | (disk_holders & BIT(RELAY))
     }
  :: d_step { RELAY == 0 ->  /* The controller restarts. */
       is_acknowledged[0] = false;
       has_direct_override[0] = roster_has_override[0] && !is_override_stored;
       has_stored_override[0] = is_override_stored
     }
#endif
  od
}
