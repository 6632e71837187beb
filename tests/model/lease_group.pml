/*
 * The lease groups of README.md, for one controller, one relay, one write and three group members.
 * Property: while the relay counts the controller's lease, directly or through the group, it has every write
 * that the controller has confirmed. registry.pml shows that a majority of such leases gives P4.
 *
 * Time advances in ticks, at any point. Grants of the controller and of member 1 can be delayed for any time or
 * lost, and both nodes can restart. The other members' grants arrive at once, which keeps the state space
 * small. Member 1 can also leave and return, and another relay can take its address.
 * A fence and its answer are one step, because a later answer only delays the confirmation.
 *
 * check_registry.sh sets OLD_GROUP and NEW_GROUP, the bit masks of the members for serial 1 and for later
 * serials. Each MUTANT_ macro removes one rule of the protocol and must produce a counterexample.
 */

#define MEMBERS 3
#define SERIALS 2  /* Serial SERIALS + 1 is used only in fences. */
#define LEASE 1
#define OUTER_BOUND 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DECREMENT(timer) timer = ((timer) > 0 -> (timer) - 1 : 0)
#define GROUP(t) ((t) == 1 -> OLD_GROUP : NEW_GROUP)
#define IS_MEMBER(t, i) ((GROUP(t) >> (i)) & 1)
#define GROUP_SIZE(t) (IS_MEMBER(t, 0) + IS_MEMBER(t, 1) + IS_MEMBER(t, 2))
#define RENEWAL_QUORUM(t) MAX(2, GROUP_SIZE(t) / 2 + 1)
#ifdef MUTANT_SMALL_FENCE_QUORUM
#define FENCE_QUORUM(t) (GROUP_SIZE(t) - RENEWAL_QUORUM(t))
#else
#define FENCE_QUORUM(t) (GROUP_SIZE(t) - RENEWAL_QUORUM(t) + 1)
#endif

#ifdef MUTANT_LEAVE_IS_NOT_RECORDED
#define HAS_LEFT(t, i) false
#else
#define HAS_LEFT(t, i) ((t) == 1 && (i) == 1 && has_member_left && leave_timer == 0)
#endif
#define IS_FENCED(t, i) (HAS_LEFT(t, i) || (promised_serials[i] > (t) && promise_timers[i] == 0))

/* The controller */
byte serial = 1;
byte session_serial, session_timer;  /* Of the last grant since the restart. */
byte outer_timers[SERIALS + 1];      /* By serial. */
byte blocking_serial, blocking_timer;
byte promised_serials[MEMBERS], promise_timers[MEMBERS];
bool is_written;
bool has_member_left;  /* In the store: member 1 has left OLD_GROUP. */
byte leave_timer;

/* The members */
byte min_serials[MEMBERS] = 1;  /* 0 from a restart until the next fence. */
byte holder_serials[MEMBERS], holder_timers[MEMBERS], restart_timers[MEMBERS];

/* The relay */
byte relay_serial, relay_timer, relay_outer_timer, member_timers[MEMBERS];
bool has_write;

/* One grant of the controller and one of member 1 can be in flight. Their timers started with the request. */
byte grant_serial, grant_timer, grant_outer_timer;
bool is_grant_after_write;
bool is_member_grant_in_flight;
byte member_grant_timer;

hidden byte m, t, count, is_confirmed;

inline check_property() {
  /* No write waits for a member that has left, once its grants have expired. */
  assert(!(has_member_left && leave_timer == 0 && !IS_FENCED(1, 1)));
  is_confirmed = is_written && blocking_timer == 0;
#ifdef MUTANT_FENCE_ONLY_LAST_GROUP
  for (t : MAX(1, blocking_serial) .. blocking_serial) {
#else
  for (t : 1 .. blocking_serial) {
#endif
    count = 0;
    for (m : 0 .. MEMBERS - 1) {
      count = count + (IS_MEMBER(t, m) && IS_FENCED(t, m) -> 1 : 0)
    }
    is_confirmed = is_confirmed && (outer_timers[t] == 0 || count >= FENCE_QUORUM(t))
  }
  count = 0;
  for (m : 0 .. MEMBERS - 1) { count = count + (IS_MEMBER(relay_serial, m) && member_timers[m] > 0 -> 1 : 0) }
#if defined(MUTANT_GROUP_LEASE_IS_NEVER_USED)
  /* Not a protocol change: its counterexample shows that the property does not hold vacuously. */
  assert(!(is_confirmed && relay_timer == 0 && relay_outer_timer > 0 && count >= RENEWAL_QUORUM(relay_serial)))
#elif defined(MUTANT_NO_OUTER_BOUND)
  assert(!(is_confirmed && !has_write && relay_serial > 0 && count >= RENEWAL_QUORUM(relay_serial)))
#else
  assert(!(is_confirmed && !has_write &&
           (relay_timer > 0 || (relay_outer_timer > 0 && count >= RENEWAL_QUORUM(relay_serial)))))
#endif
}

/* The member refuses serials below `fence_serial`, and answers when its last grant for one of them expires. */
inline fence_member(i, fence_serial) {
#ifdef MUTANT_RESTARTED_MEMBER_ACCEPTS_OLD_SERIALS
  min_serials[i] = MAX(MAX(min_serials[i], 1), fence_serial);
#else
  min_serials[i] = (min_serials[i] == 0 -> serial : MAX(min_serials[i], fence_serial));
#endif
  if
  :: fence_serial > promised_serials[i] ->
     promised_serials[i] = fence_serial;
#ifdef MUTANT_PROMISE_IGNORES_GRANTS
     promise_timers[i] = restart_timers[i]
#else
     promise_timers[i] = MAX(restart_timers[i], (holder_serials[i] < fence_serial -> holder_timers[i] : 0))
#endif
  :: else
  fi;
  check_property()
}

active [MEMBERS] proctype run_member() {
end:
  do
#ifdef MUTANT_RETURN_TO_THE_SAME_GROUP
  :: d_step { _pid == 1 -> fence_member(_pid, 0) }
#else
  :: d_step { _pid == 1 && !(has_member_left && serial == 1) -> fence_member(_pid, 0) }
#endif
#ifdef MUTANT_MEMBER_IS_AN_ADDRESS
  :: d_step { _pid == 1 ->  /* Another relay at its address answers the fence. */
       promised_serials[1] = serial;
       promise_timers[1] = LEASE
     }
#endif
#ifdef MUTANT_HOLDER_IS_AN_ADDRESS
  :: d_step { holder_timers[_pid] > 0 -> holder_serials[_pid] = serial }  /* Another relay presents a new serial. */
#endif
  :: d_step { _pid == 1 && serial == 1 && !has_member_left ->
       has_member_left = true;
#ifndef MUTANT_LEAVE_IGNORES_GRANTS
       leave_timer = LEASE;
#endif
       min_serials[1] = 0;
       check_property()
     }
  :: d_step { serial > 1 && (IS_MEMBER(1, _pid) || IS_MEMBER(2, _pid)) -> fence_member(_pid, serial) }
  :: d_step { IS_MEMBER(relay_serial, _pid) && min_serials[_pid] > 0 && relay_serial >= min_serials[_pid] ->
       holder_serials[_pid] = relay_serial;
       holder_timers[_pid] = LEASE;
       if
       :: _pid == 1 -> is_member_grant_in_flight = true; member_grant_timer = LEASE
       :: else -> member_timers[_pid] = LEASE
       fi;
       check_property()
     }
  :: d_step { _pid == 1 ->
       min_serials[_pid] = 0;
       holder_serials[_pid] = 0;
       holder_timers[_pid] = 0;
#ifndef MUTANT_NO_MEMBER_RESTART_WAIT
       restart_timers[_pid] = LEASE
#endif
     }
  od
}

active proctype run_controller() {
end:
  do
  :: d_step { serial <= SERIALS -> serial++ }
  :: d_step { serial <= SERIALS ->
       session_serial = serial;
       session_timer = LEASE;
       outer_timers[serial] = OUTER_BOUND;
       grant_serial = serial;
       grant_timer = LEASE;
       grant_outer_timer = OUTER_BOUND;
       is_grant_after_write = is_written
     }
  :: d_step { !is_written ->
       is_written = true;
#ifndef MUTANT_WRITE_IGNORES_GROUP
       blocking_serial = MAX(blocking_serial, session_serial);
#endif
       blocking_timer = MAX(blocking_timer, session_timer);
       check_property()
     }
  :: d_step { serial < SERIALS ->  /* A restart */
#ifdef MUTANT_RESTART_IGNORES_GROUP
       blocking_serial = 0;
#else
       blocking_serial = serial;
#endif
       blocking_timer = LEASE;
       outer_timers[serial] = OUTER_BOUND;
       serial++;
       session_serial = 0;
       session_timer = 0;
       for (m : 0 .. MEMBERS - 1) { promised_serials[m] = 0; promise_timers[m] = 0 }
       check_property()
     }
  od
}

active proctype run_relay() {
end:
  do
  :: d_step { grant_serial > 0 ->
       relay_serial = grant_serial;
       relay_timer = grant_timer;
       relay_outer_timer = grant_outer_timer;
       has_write = is_grant_after_write;
       grant_serial = 0;
       grant_timer = 0;
       grant_outer_timer = 0;
       is_grant_after_write = false;
       check_property()
     }
  :: d_step { is_member_grant_in_flight ->
#ifdef MUTANT_GROUP_LEASE_STARTS_AT_GRANT
       member_grant_timer = LEASE;
#endif
       member_timers[1] = member_grant_timer;
       is_member_grant_in_flight = false;
       member_grant_timer = 0;
       check_property()
     }
  :: d_step {
       DECREMENT(session_timer);
       DECREMENT(leave_timer);
       DECREMENT(blocking_timer);
       DECREMENT(relay_timer);
       DECREMENT(relay_outer_timer);
       DECREMENT(grant_timer);
       DECREMENT(grant_outer_timer);
       DECREMENT(member_grant_timer);
       for (t : 1 .. SERIALS) { DECREMENT(outer_timers[t]) }
       for (m : 0 .. MEMBERS - 1) {
         DECREMENT(promise_timers[m]);
         DECREMENT(holder_timers[m]);
         DECREMENT(restart_timers[m]);
         DECREMENT(member_timers[m]);
         holder_serials[m] = (holder_timers[m] == 0 -> 0 : holder_serials[m])
       }
       check_property()
     }
  od
}
