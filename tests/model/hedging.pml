/*
 * Hedging across relays (docs/design/hedging.md): one publisher, two relays that both emit, and one subscriber.
 *
 * Properties:
 *   P2           The subscriber delivers each sequence number once and in order, and in the end all of them.
 *   P4           A visible frame has a face that is not older than a write acknowledged before its publication.
 *   force-black  After the acknowledgment no relay sends a visible frame.
 *   No loss      With HEALTHY_STANDBY, a provisional black frame of the primary is never delivered.
 *
 * A relay's lease stands for the protocol of registry.pml: a change is acknowledged once every relay has
 * applied it or lost its lease, and a relay applies it before it has a lease again. Any step can be delayed
 * without bound, and the subscriber's timers can fire at any moment.
 *
 * check_hedging.sh sets FRAMES. Each MUTANT_ macro removes one rule and must produce a counterexample.
 */

#define PRIMARY 0
#define STANDBY 1
/* Outputs. A visible frame is VISIBLE plus its face version. */
#define NONE 0
#define PROVISIONAL 1
#define FINAL 2
#define VISIBLE 3

typedef Relay {
  bool lacks_lease;
  bool face_version;
  bool is_forced;
  byte next_sequence;
  byte pending_output  /* Of frame next_sequence - 1, between its ingestion and its emission. */
};

Relay relays[2];
chan to_subscriber[2] = [FRAMES] of { byte, byte };

bool stored_version, acknowledged_version, is_force_stored, is_force_acknowledged;
byte published_count;
bool required_versions[FRAMES];

byte cursor;
byte ordered_outputs[FRAMES], hedged_outputs[FRAMES];
hidden byte sequence, output;

#define IS_SETTLED(r, field, value) (relays[r].lacks_lease || relays[r].field == value)

#ifdef MUTANT_WRITE_IGNORES_STANDBY
#define CAN_ACKNOWLEDGE_WRITE IS_SETTLED(PRIMARY, face_version, 1)
#else
#define CAN_ACKNOWLEDGE_WRITE (IS_SETTLED(PRIMARY, face_version, 1) && IS_SETTLED(STANDBY, face_version, 1))
#endif

#ifdef MUTANT_FORCE_IGNORES_STANDBY
#define CAN_ACKNOWLEDGE_FORCE IS_SETTLED(PRIMARY, is_forced, 1)
#else
#define CAN_ACKNOWLEDGE_FORCE (IS_SETTLED(PRIMARY, is_forced, 1) && IS_SETTLED(STANDBY, is_forced, 1))
#endif

#ifdef MUTANT_HEDGE_INGESTED_WITHOUT_LEASE
#define REFUSES_INGESTION(r) (r == PRIMARY && relays[r].lacks_lease)
#else
#define REFUSES_INGESTION(r) relays[r].lacks_lease
#endif

#ifdef MUTANT_HEDGE_EMITTED_WITHOUT_LEASE
#define REFUSES_EMISSION(r) (r == PRIMARY && relays[r].lacks_lease)
#else
#define REFUSES_EMISSION(r) relays[r].lacks_lease
#endif

#ifdef MUTANT_FORCE_KEEPS_HEDGED_FRAMES
#define DISCARDS_OUTPUT(r) (r == PRIMARY)
#else
#define DISCARDS_OUTPUT(r) true
#endif

/* A healthy standby never fails, gets every frame that the primary does not verify, and answers before a timer. */
#ifdef HEALTHY_STANDBY
#define CAN_FAIL(r) (r == PRIMARY)
#define TIMER_FIRES timeout
#else
#define CAN_FAIL(r) true
#define TIMER_FIRES true
#endif

active proctype Publisher() {
end:
  do
  :: d_step {
       published_count < FRAMES ->
       required_versions[published_count] = acknowledged_version;
       published_count++
     }
  od
}

active proctype Controllers() {
end:
  do
  :: d_step { !stored_version -> stored_version = 1 }
  :: d_step { stored_version && !acknowledged_version && CAN_ACKNOWLEDGE_WRITE -> acknowledged_version = 1 }
  :: d_step { !is_force_stored -> is_force_stored = true }
  :: d_step { is_force_stored && !is_force_acknowledged && CAN_ACKNOWLEDGE_FORCE -> is_force_acknowledged = true }
  od
}

inline apply_changes(r) {
  relays[r].face_version = stored_version;
  relays[r].is_forced = is_force_stored;
  if
  :: relays[r].is_forced && relays[r].pending_output >= VISIBLE && DISCARDS_OUTPUT(r) ->
     relays[r].pending_output = FINAL
  :: else
  fi
}

#define CAN_INGEST(r) (relays[r].pending_output == NONE && relays[r].next_sequence < published_count)

proctype RelayProcess(bit r) {
  byte lease_loss_count;
end:
  do
  :: d_step { CAN_FAIL(r) && lease_loss_count == 0 -> lease_loss_count++; relays[r].lacks_lease = true }
  :: d_step {
       relays[r].lacks_lease || relays[r].face_version != stored_version ||
           relays[r].is_forced != is_force_stored ->
       apply_changes(r);
       relays[r].lacks_lease = false
     }
  :: d_step {
       CAN_INGEST(r) ->
       relays[r].next_sequence++;
       relays[r].pending_output = (relays[r].is_forced -> FINAL :
                                   (REFUSES_INGESTION(r) -> PROVISIONAL : VISIBLE + relays[r].face_version))
     }
     /* The frame is not hedged, or the standby refuses it. */
  :: d_step { r == STANDBY && CAN_FAIL(r) && CAN_INGEST(r) -> relays[r].next_sequence++ }
     /* No verified result arrives before the deadline. */
  :: d_step { CAN_FAIL(r) && relays[r].pending_output >= VISIBLE -> relays[r].pending_output = PROVISIONAL }
  :: d_step {
       relays[r].pending_output != NONE ->
       output = relays[r].pending_output;
       output = (output >= VISIBLE && REFUSES_EMISSION(r) -> PROVISIONAL : output);
       assert(!(output >= VISIBLE && is_force_acknowledged));
       /* A watch gets only verified frames. */
       if
       :: r == PRIMARY || output >= VISIBLE -> to_subscriber[r] ! relays[r].next_sequence - 1, output
       :: else
       fi;
       relays[r].pending_output = NONE
     }
  od
}

inline deliver_frame(frame_sequence, frame_output) {
  assert(frame_sequence == cursor);
  assert(frame_output < VISIBLE || frame_output - VISIBLE >= required_versions[cursor]);
#ifdef HEALTHY_STANDBY
  assert(frame_output != PROVISIONAL || is_force_stored);
#endif
  ordered_outputs[cursor] = NONE;
  hedged_outputs[cursor] = NONE;
  cursor++
}

#ifdef MUTANT_BLACK_IS_FINAL
#define IS_FINAL(output) (output != NONE)
#else
#define IS_FINAL(output) (output >= FINAL)
#endif

#define HAS_LATER_HEDGE \
  ((cursor + 1 < FRAMES && hedged_outputs[(cursor + 1) % FRAMES] != NONE) || \
   (cursor + 2 < FRAMES && hedged_outputs[(cursor + 2) % FRAMES] != NONE))

#ifdef MUTANT_UNBOUNDED_WAIT
#define AWAITS_TIMER false
#else
#define AWAITS_TIMER \
  (cursor < FRAMES && hedged_outputs[cursor] == NONE && \
   (ordered_outputs[cursor] == PROVISIONAL || (ordered_outputs[cursor] == NONE && HAS_LATER_HEDGE)))
#endif

active proctype Subscriber() {
  do
  :: d_step {
       to_subscriber[PRIMARY] ? sequence, output ->
       if
       :: sequence >= cursor -> ordered_outputs[sequence] = output
#ifdef MUTANT_NO_DEDUPLICATION
       :: else -> deliver_frame(sequence, output)
#else
       :: else
#endif
       fi
     }
  :: d_step {
       to_subscriber[STANDBY] ? sequence, output ->
       if
#ifdef MUTANT_HEDGE_OVERTAKES
       :: sequence >= cursor -> deliver_frame(sequence, output)
#else
       :: sequence >= cursor -> hedged_outputs[sequence] = output
#endif
       :: else
       fi
     }
  :: d_step { cursor < FRAMES && IS_FINAL(ordered_outputs[cursor]) -> deliver_frame(cursor, ordered_outputs[cursor]) }
  :: d_step {
       cursor < FRAMES && !IS_FINAL(ordered_outputs[cursor]) && hedged_outputs[cursor] != NONE ->
       deliver_frame(cursor, hedged_outputs[cursor])
     }
     /* The wait for a copy of a provisional black frame, or for a frame below a hedged one, has ended. */
  :: atomic { TIMER_FIRES && AWAITS_TIMER -> deliver_frame(cursor, PROVISIONAL) }
  :: timeout && !AWAITS_TIMER -> assert(!(cursor < FRAMES)); break
  od
}

init {
  atomic { run RelayProcess(PRIMARY); run RelayProcess(STANDBY) }
}
