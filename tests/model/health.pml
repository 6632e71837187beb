/*
 * The verdict rules of docs/design/worker-health.md (P3), for one worker and the relay that sends it frames.
 *
 * Properties:
 *   1. Under any partition or pause, a worker that stays faulty receives no frame more than LIMIT ticks after it
 *      failed any relay's canary.
 *   2. A frame is sent only on a connection on which a canary has passed.
 *   3. Once the observer of a wrong canary has had a path to the user, directly or through a controller or a
 *      verdict recipient, the user sends no frame until a canary has passed that it sent after the quarantine.
 *   4. Repeating and forwarding a verdict do not lengthen the quarantine.
 *   5. With FAULTY_RELAY: every wrong canary of a correct relay binds once that relay has had a correct answer,
 *      and a relay that miscalculates every canary quarantines no correct worker.
 *
 * Time advances at any point, so the user can be paused for any duration. Each link is up or down in each
 * tick. Each MUTANT_ macro removes one rule and must produce a counterexample.
 */

#define HORIZON 7
#define VALIDITY 2
#define DELIVERY 1
#define LIMIT (VALIDITY + DELIVERY)
#define QUARANTINE 2
#define RETENTION 3
#define NEVER 0

#define OBSERVER 0
#define CONTROLLER 1
#define RECIPIENT 2
#define USER 3

#ifndef FAULTY_RELAY

byte now = 1;
bool is_worker_faulty;
byte fault_failure_time;  /* Of the first failed canary of the current fault. */
byte failure_time;        /* Of the observer's wrong canary. */
byte verdict_times[4];    /* By node: the failure time as the node knows it. */
bool has_had_path[4];     /* By node: a path from the observer was up while the verdict was recent. */
bool is_verdict_sent;

bool is_member;           /* The worker is in the user's subset. */
bool has_connection_passed;
byte canary_send_time;
bool is_canary_correct;
byte pass_time;           /* As the user records it. */
byte pass_send_time;
byte delivery_deadline;   /* Of the oldest frame in flight. */

#define IS_RECENT(time) ((time) != NEVER && now - (time) < RETENTION)

inline send_verdict(sender, receiver, is_enabled) {
  has_had_path[receiver] = has_had_path[receiver] || (has_had_path[sender] && IS_RECENT(failure_time));
  if
#ifdef MUTANT_SEND_ONCE
  :: is_enabled && IS_RECENT(verdict_times[sender]) && !is_verdict_sent ->
#elif defined(MUTANT_IGNORE_UNUSED_WORKER)
  :: is_enabled && IS_RECENT(verdict_times[sender]) && (receiver != USER || is_member) ->
#else
  :: is_enabled && IS_RECENT(verdict_times[sender]) ->
#endif
#ifdef MUTANT_NO_AGE
    verdict_times[receiver] = now;
#else
    verdict_times[receiver] = verdict_times[sender];
#endif
    assert(verdict_times[receiver] <= failure_time)
  :: else
  fi
}

#ifdef MUTANT_NO_DIRECT_PATH
#define HAS_DIRECT_PATH false
#else
#define HAS_DIRECT_PATH true
#endif
#ifdef MUTANT_NO_CONTROLLER_PATH
#define HAS_CONTROLLER_PATH false
#else
#define HAS_CONTROLLER_PATH true
#endif
#ifdef MUTANT_NO_FORWARDING
#define HAS_FORWARDING false
#else
#define HAS_FORWARDING true
#endif

#ifdef MUTANT_PASS_NEVER_EXPIRES
#define IS_PASS_VALID (pass_time != NEVER)
#else
#define IS_PASS_VALID (pass_time != NEVER && now <= pass_time + VALIDITY)
#endif
#ifdef MUTANT_READMIT_WITHOUT_CANARY
#define IS_RELEASED (verdict_times[USER] == NEVER || now >= verdict_times[USER] + QUARANTINE)
#else
#define IS_RELEASED (verdict_times[USER] == NEVER || pass_time >= verdict_times[USER] + QUARANTINE)
#endif

active proctype cluster() {
end:
  do
  :: d_step { now < HORIZON -> now++; is_verdict_sent = failure_time != NEVER }
  :: d_step { is_worker_faulty = !is_worker_faulty; fault_failure_time = NEVER }
  :: d_step { is_worker_faulty && failure_time == NEVER ->
       failure_time = now;
       fault_failure_time = now;
       verdict_times[OBSERVER] = now;
       has_had_path[OBSERVER] = true }

  :: d_step { send_verdict(OBSERVER, USER, HAS_DIRECT_PATH) }
  :: d_step { send_verdict(OBSERVER, CONTROLLER, true) }
  :: d_step { send_verdict(CONTROLLER, USER, HAS_CONTROLLER_PATH) }
  :: d_step { send_verdict(OBSERVER, RECIPIENT, true) }
  :: d_step { send_verdict(RECIPIENT, USER, HAS_FORWARDING) }
  :: d_step { verdict_times[CONTROLLER] = NEVER; has_had_path[CONTROLLER] = false }  /* A restart. */

  :: d_step { !is_member -> is_member = true }
  :: d_step { is_member && canary_send_time == NEVER ->
       canary_send_time = now;
       is_canary_correct = !is_worker_faulty }
  /* The answer may have waited in the socket of a paused relay. */
  :: d_step { canary_send_time != NEVER ->
       pass_send_time = (is_canary_correct -> canary_send_time : NEVER);
#ifdef MUTANT_PASS_STARTS_AT_RESULT
       pass_time = (is_canary_correct -> now : NEVER);
#else
       pass_time = pass_send_time;
#endif
       has_connection_passed = is_canary_correct;
       canary_send_time = NEVER }
  /* A reconnection. */
  :: d_step { is_member ->
#ifndef MUTANT_PASS_SURVIVES_RECONNECTION
       pass_time = NEVER;
#endif
       has_connection_passed = false;
       canary_send_time = NEVER;
       delivery_deadline = NEVER }

  :: d_step { IS_PASS_VALID && IS_RELEASED ->
#ifdef MUTANT_NO_FRAME_IS_EVER_SENT_AFTER_A_VERDICT
       assert(!has_had_path[USER]);
#endif
       assert(has_connection_passed == true);
       assert(!has_had_path[USER] || pass_send_time >= failure_time + QUARANTINE);
       delivery_deadline = pass_time + VALIDITY + DELIVERY }
#if defined(MUTANT_NO_DELIVERY_DEADLINE) || defined(MUTANT_PASS_NEVER_EXPIRES)
  :: d_step { delivery_deadline != NEVER ->
#else
  :: d_step { delivery_deadline != NEVER && now <= delivery_deadline ->
#endif
       assert(fault_failure_time == NEVER || now <= fault_failure_time + LIMIT);
       delivery_deadline = NEVER }
  od
}

#else

#define WORKERS 4

bool is_relay_faulty;
bool has_known_answer;
bool has_failed[WORKERS];        /* It gave a correct relay a wrong answer. */
bool awaits_self_test[WORKERS];
bool is_quarantined[WORKERS];    /* At the other relays. */
byte streak_length;

#if defined(MUTANT_NO_SELF_TEST)
#define IS_BINDING true
#elif defined(MUTANT_STREAK_LIMIT)
#define IS_BINDING (has_known_answer && !is_relay_faulty && streak_length < WORKERS - 1)
#else
#define IS_BINDING (has_known_answer && !is_relay_faulty)
#endif

active proctype observer() {
  byte index;
  bool is_answer_correct;
  do
  :: is_relay_faulty = true
  :: atomic {
       select(index : 0 .. WORKERS - 1);
       if :: is_answer_correct = true :: is_answer_correct = false fi;
       if
       :: is_answer_correct && !is_relay_faulty ->
          has_known_answer = true;
          streak_length = 0
       :: else ->
          streak_length = (streak_length < WORKERS -> streak_length + 1 : WORKERS);
          has_failed[index] = has_failed[index] || !is_relay_faulty;
          awaits_self_test[index] = !has_known_answer;
          is_quarantined[index] = is_quarantined[index] || IS_BINDING
       fi;
       for (index : 0 .. WORKERS - 1) {
#ifndef MUTANT_NO_DEFERRED_VERDICT
         is_quarantined[index] = is_quarantined[index] || (awaits_self_test[index] && has_known_answer);
#endif
         assert(is_quarantined[index] == (has_failed[index] && has_known_answer))
       } }
  od
}

#endif
