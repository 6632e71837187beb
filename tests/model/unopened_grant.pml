/*
 * `is_unopened` of docs/design/stream-record.md, for one recorded grant. Lookups pass over such a stream silently.
 * Property: no relay ever shows a stream that its record calls unopened.
 *
 * The leader has assigned the stream to relays 0 and 1. A publisher may open it at any time, and the relay's report
 * of that can be delayed for any time. A later leader may assign it to relay 2. stream_record.pml has the closure.
 * Each MUTANT_ macro removes one rule and must produce a counterexample.
 */

#define ASSIGNED_RELAYS 2

/* The relays. Their copies of the record may be old, so only a release stops them. */
bool has_stream[3], is_opened[3], is_shown;
/* Messages in flight. A restart of the relay loses its release. */
bool has_release[ASSIGNED_RELAYS], has_confirmation[ASSIGNED_RELAYS], confirms_opening[ASSIGNED_RELAYS];

/* The leader that closes the grant */
bool may_be_opened, is_connected[ASSIGNED_RELAYS] = true, is_closing, is_released, is_confirmed[ASSIGNED_RELAYS];
bool has_successor;

/* The record */
bool is_closed, is_opening_unknown, is_unopened;

inline run_relay(r) {
  if
  :: has_stream[r] -> is_opened[r] = true; is_shown = true
  :: is_opened[r] && is_connected[r] -> may_be_opened = true
  :: has_release[r] ->
     has_release[r] = false;
#ifndef MUTANT_RELEASED_STREAM_OPENS
     has_stream[r] = false;
#endif
     has_confirmation[r] = true;
     confirms_opening[r] = is_opened[r]
  :: has_confirmation[r] ->
     has_confirmation[r] = false;
     is_confirmed[r] = true;
#ifndef MUTANT_CONFIRMATION_OMITS_OPENING
     may_be_opened = may_be_opened || confirms_opening[r]
#endif
  :: is_connected[r] ->  /* It restarts. */
     has_stream[r] = false; is_opened[r] = false; has_release[r] = false; is_connected[r] = false
  :: !is_connected[r] ->  /* Its inventory lacks the stream. */
     is_connected[r] = true;
     has_stream[r] = !is_released;
#ifndef MUTANT_RESTART_IS_IGNORED
     may_be_opened = may_be_opened || !is_released
#endif
  fi
}

#ifdef MUTANT_ONE_CONFIRMATION
#define IS_CONFIRMED is_confirmed[0]
#else
#define IS_CONFIRMED (is_confirmed[0] && is_confirmed[1])
#endif
#ifdef MUTANT_SUCCESSOR_IS_IGNORED
#define IS_SOLE_LEADER true
#else
#define IS_SOLE_LEADER !has_successor
#endif
#ifdef MUTANT_MARK_BEFORE_CLOSURE
#define MAY_MARK true
#else
#define MAY_MARK is_opening_unknown
#endif

active proctype run_cluster() {
  atomic { has_stream[0] = true; has_stream[1] = true }
  do
  :: atomic {
       if
       :: run_relay(0)
       :: run_relay(1)
       :: !is_released && !may_be_opened ->
          is_released = true; has_release[0] = is_connected[0]; has_release[1] = is_connected[1]
       :: !may_be_opened -> is_closing = true
       :: is_closing && !is_closed ->
          is_closed = true;
          is_opening_unknown = true;
#ifdef MUTANT_CLOSURE_MARKS
          is_unopened = true
#endif
       :: MAY_MARK && IS_CONFIRMED && IS_SOLE_LEADER && !may_be_opened -> is_unopened = true
       /* A new leader reads the record first. */
       :: !has_successor -> has_successor = true; has_stream[2] = !is_closed
       :: has_stream[2] -> is_shown = true
       fi;
#ifdef MUTANT_GRANT_IS_NEVER_MARKED
       /* Not a protocol change: its counterexample shows that the property does not hold vacuously. */
       assert(!is_unopened);
#endif
       assert(!(is_unopened && is_shown))
     }
  od
}
