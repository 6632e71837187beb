/*
 * The lease horizon of README.md: a replaced controller process that may still run, and its successor.
 * Property: once the successor has stopped waiting, no relay holds a lease or delegation of the predecessor.
 *
 * Every step is optional and every answer can be delayed, so the search includes all partitions and pauses. The
 * property is for one controller index, so it holds however many are replaced. Sets of relays are bit masks, and
 * times count down. The predecessor changes its roster once, from FIRST_ROSTER to SECOND_ROSTER.
 *
 * Each MUTANT_ macro removes one rule of the protocol and must produce a counterexample.
 */

#define RELAYS 3
#define DURATION 2
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define QUORUM(set) ((SIZE(set) + 1) / 2)
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define COUNT_DOWN(time) time = MAX(time - 1, 0)

/* The predecessor. A proof is the horizon that it would justify. */
byte roster = FIRST_ROSTER, horizon = DURATION, proofs[RELAYS];
bool is_second_roster_stored;

/* The relays, and the proof in the newest grant that each has accepted */
byte refusing_relays, leases[RELAYS], accepted_proofs[RELAYS];

/* The successor */
bool has_taken_over, is_waiting;
byte supporters, quorum, remaining_wait;

hidden byte r, count;

active [RELAYS] proctype run_relay() {
end:
  do
  :: d_step { HAS(roster, _pid) && horizon > 0 && !HAS(refusing_relays, _pid) ->  /* A grant */
#ifdef MUTANT_DELEGATION_OUTLASTS_HORIZON
       leases[_pid] = DURATION;
#else
       leases[_pid] = horizon;
#endif
       accepted_proofs[_pid] = DURATION
     }
  :: d_step {  /* A request of any age arrives. */
#ifdef MUTANT_PROOF_IS_DATED_ON_ARRIVAL
       proofs[_pid] = DURATION
#else
       proofs[_pid] = accepted_proofs[_pid]
#endif
     }
  :: d_step {  /* The predecessor extends its horizon to this relay's proof, if a quorum has one as good. */
       count = 0;
       for (r : 0 .. RELAYS - 1) { count = count + (HAS(roster, r) && proofs[r] >= proofs[_pid]) }
#ifdef MUTANT_ONE_RELAY_IS_A_PROOF
       horizon = (count >= 1 -> MAX(horizon, proofs[_pid]) : horizon)
#else
       horizon = (count >= QUORUM(roster) -> MAX(horizon, proofs[_pid]) : horizon)
#endif
     }
  :: d_step { has_taken_over ->  /* The relay stores the predecessor's ID, and reports that. */
       refusing_relays = refusing_relays | BIT(_pid);
       leases[_pid] = 0;
       supporters = supporters & ~BIT(_pid)
     }
  od
}

active proctype run_controllers() {
end:
  do
  :: d_step { !has_taken_over -> is_second_roster_stored = true }
  :: d_step { is_second_roster_stored -> roster = SECOND_ROSTER }  /* The answer to that write may be lost. */
#ifdef MUTANT_STALE_READ_IS_A_PROOF
  :: d_step { horizon = DURATION }
#else
  :: d_step { !has_taken_over -> horizon = DURATION }
#endif
  :: d_step { !has_taken_over ->
       has_taken_over = true;
       supporters = FIRST_ROSTER | (is_second_roster_stored -> SECOND_ROSTER : 0);
       quorum = (is_second_roster_stored -> QUORUM(SECOND_ROSTER) : QUORUM(FIRST_ROSTER));
#ifndef MUTANT_EARLIER_QUORUM_IS_IGNORED
       quorum = MIN(quorum, QUORUM(FIRST_ROSTER))
#endif
     }
  :: d_step { has_taken_over && !is_waiting && SIZE(supporters) < quorum ->
       is_waiting = true;
       remaining_wait = DURATION
     }
  :: d_step {  /* Time passes. */
       COUNT_DOWN(horizon);
       COUNT_DOWN(remaining_wait);
       for (r : 0 .. RELAYS - 1) {
         COUNT_DOWN(leases[r]);
         COUNT_DOWN(proofs[r]);
         COUNT_DOWN(accepted_proofs[r])
       }
       skip  /* A d_step cannot end with a loop. */
     }
  :: d_step { is_waiting && remaining_wait == 0 ->
#ifdef MUTANT_NO_WAIT_ENDS_WITH_A_SILENT_RELAY
       /* Not a protocol change: its counterexample shows that the property does not hold vacuously. */
       assert(!(supporters != 0))
#else
       assert(!(leases[0] + leases[1] + leases[2] > 0))
#endif
     }
  od
}
