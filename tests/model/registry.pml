/*
 * The quorum-lease protocol of docs/design/registry.md, for one relay and one creator.
 * Property: while the relay can use a face, that face is not older than an acknowledged write (P4).
 *
 * Time advances in ticks, at any point, so every node can be paused for any duration. Controller 0 has
 * delayed messages, delayed face loads, closed connections and restarts. The others lag and let leases
 * expire, but their messages arrive at once or, after a partition, never; that keeps the state space small
 * enough for an exhaustive search.
 *
 * check_registry.sh sets CONTROLLERS, LEASE, WRITES and SUBSCRIPTIONS. Each MUTANT_ macro removes one
 * rule of the protocol and must produce a counterexample.
 */

#define MAJORITY (CONTROLLERS / 2 + 1)
#define CAPACITY 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define DECREMENT(timer) timer = ((timer) > 0 -> (timer) - 1 : 0)

mtype = { LeaseRequest, LeaseGrant, Subscribe, Unsubscribe, Update, Push, Applied, Dropped };

/* The fields after the type are a version and a subscription ID. Lease messages carry in `version` the
   ticks that remain of a lease that started when the request was sent. */
chan to_controller[CONTROLLERS] = [CAPACITY] of { mtype, byte, byte };
chan to_relay[CONTROLLERS] = [CAPACITY] of { mtype, byte, byte };

typedef ControllerState {
  byte revision;
  byte confirmed_version;        /* The highest version that this controller has ever confirmed. */
  byte restart_timer;
  bool is_connection_lost;       /* By a restart. The relay has not noticed yet. */
  bool is_partitioned;           /* From the relay, permanently. */
  byte lease_timer;
  byte subscription_id;          /* 0 if there is no answered subscription. */
  byte loading_subscription_id;  /* Not 0 while the answer waits for the face to be loaded. */
  byte push_timers[WRITES + 1];  /* By version: ticks until an unapplied push stops blocking. */
  byte closed_lease_timer;       /* Of closed sessions that had a subscription. */
  byte closed_push_timers[WRITES + 1]
};

typedef RelaySession {
  byte lease_timer;
  byte previous_lease_timer;
  bool is_covered
};

ControllerState controllers[CONTROLLERS];
RelaySession sessions[CONTROLLERS];
byte store_version;
byte subscription_id;
bool is_subscribed;
bool is_face_in_use;
byte face_version;

hidden byte c, v, count, remaining, version, id, type;

#if CONTROLLERS == 1
#define IS_QUIESCENT true
#else
#define IS_QUIESCENT \
  (len(to_controller[1]) + len(to_relay[1]) + len(to_controller[2]) + len(to_relay[2]) == 0)
#endif

#ifdef MUTANT_COUNT_UNCOVERED_LEASE
#define HAS_COUNTED_LEASE(i) (sessions[i].lease_timer > 0)
#else
#define HAS_COUNTED_LEASE(i) (sessions[i].lease_timer > 0 && (sessions[i].is_covered || !is_face_in_use))
#endif

#ifdef MUTANT_MINORITY_ACKNOWLEDGES
#define ACKNOWLEDGMENT_QUORUM 1
#else
#define ACKNOWLEDGMENT_QUORUM MAJORITY
#endif

/* Controllers confirm as early as the protocol allows, which is the worst case for the property. */
inline confirm_writes() {
  for (c : 0 .. CONTROLLERS - 1) {
    v = 0;
    do
    :: controllers[c].restart_timer == 0 && v < controllers[c].revision &&
       controllers[c].push_timers[v + 1] == 0 && controllers[c].closed_push_timers[v + 1] == 0 -> v++
    :: else -> break
    od;
    controllers[c].confirmed_version = MAX(controllers[c].confirmed_version, v)
  }
}

inline check_property() {
  confirm_writes();
  count = 0;
  remaining = 0;
  for (c : 0 .. CONTROLLERS - 1) {
    count = count + (HAS_COUNTED_LEASE(c) || sessions[c].previous_lease_timer > 0 -> 1 : 0);
#ifdef MUTANT_LAST_WRITE_IS_NEVER_USED
    /* Not a protocol change: its counterexample shows that the property does not hold vacuously. */
    remaining = remaining + (controllers[c].confirmed_version == WRITES -> 1 : 0)
#else
    remaining = remaining + (controllers[c].confirmed_version > face_version -> 1 : 0)
#endif
  }
  assert(!(is_face_in_use && count >= MAJORITY && remaining >= ACKNOWLEDGMENT_QUORUM))
}

inline age_lease_messages(channel) {
  count = len(channel);
  do
  :: count > 0 ->
     channel ? type, version, id;
     if
     :: type == LeaseRequest || type == LeaseGrant -> DECREMENT(version)
     :: else
     fi;
     channel ! type, version, id;
     count--
  :: else -> break
  od
}

inline clear_channel(channel) {
  do
  :: len(channel) > 0 -> channel ? _, _, _
  :: else -> break
  od
}

inline release_face() {
  count = 0;
  for (c : 0 .. CONTROLLERS - 1) {
    count = count + (sessions[c].is_covered && sessions[c].lease_timer > 0 -> 1 : 0)
  }
  if
  :: !is_face_in_use && count >= MAJORITY ->
     is_face_in_use = true;
#ifndef MUTANT_KEEP_PREVIOUS_LEASE
     for (c : 0 .. CONTROLLERS - 1) { sessions[c].previous_lease_timer = 0 }
#endif
  :: else
  fi
}

inline clear_session(i) {
  controllers[i].lease_timer = 0;
  controllers[i].subscription_id = 0;
  controllers[i].loading_subscription_id = 0;
  for (v : 1 .. WRITES) { controllers[i].push_timers[v] = 0 }
}

inline apply_next_write(i) {
  controllers[i].revision++;
  v = controllers[i].revision;
  controllers[i].closed_push_timers[v] = controllers[i].closed_lease_timer;
  if
  :: controllers[i].subscription_id != 0 ->
#ifndef MUTANT_CONFIRM_BEFORE_APPLIED
     controllers[i].push_timers[v] = controllers[i].lease_timer;
#endif
     to_relay[i] ! Push, v, controllers[i].subscription_id
  :: else
  fi
}

inline answer_subscription(i, answered_id) {
  controllers[i].subscription_id = answered_id;
  controllers[i].loading_subscription_id = 0;
  to_relay[i] ! Update, controllers[i].revision, controllers[i].subscription_id
}

inline receive_at_controller(i) {
  to_controller[i] ? type, version, id;
  type = (controllers[i].is_partitioned -> Dropped : type);
  if
  :: type == LeaseRequest -> controllers[i].lease_timer = LEASE; to_relay[i] ! LeaseGrant, version, 0
  :: type == Subscribe && i == 0 -> controllers[i].loading_subscription_id = id
  :: type == Subscribe && i != 0 -> answer_subscription(i, id)
  :: type == Unsubscribe -> controllers[i].subscription_id = 0; controllers[i].loading_subscription_id = 0
  :: type == Applied -> controllers[i].push_timers[version] = 0
  :: type == Dropped
  fi
}

inline receive_at_relay(i) {
  to_relay[i] ? type, version, id;
  type = (controllers[i].is_partitioned -> Dropped : type);
#ifdef MUTANT_LEASE_STARTS_AT_GRANT
  version = (type == LeaseGrant -> LEASE : version);
#endif
#ifdef MUTANT_IGNORE_SUBSCRIPTION_ID
  id = subscription_id;
#endif
  if
  :: type == LeaseGrant -> sessions[i].lease_timer = version
  :: (type == Update || type == Push) && is_subscribed && id == subscription_id ->
     face_version = MAX(face_version, version);
     sessions[i].is_covered = true
  :: else
  fi;
  if
  :: type == Push -> to_controller[i] ! Applied, version, 0
  :: else
  fi;
  release_face()
}

/* Stands for a lease that was granted earlier than the others, which LEASE = 1 cannot express. */
inline expire_lease(i) {
  sessions[i].lease_timer = 0;
  controllers[i].lease_timer = 0;
  for (v : 1 .. WRITES) { controllers[i].push_timers[v] = 0 }
}

inline restart_controller(i) {
  clear_session(i);
  controllers[i].closed_lease_timer = 0;
  for (v : 1 .. WRITES) { controllers[i].closed_push_timers[v] = 0 }
  controllers[i].is_connection_lost = true;
#ifdef MUTANT_RESTART_FROM_STALE_READ
  controllers[i].revision = 0;
#else
  controllers[i].revision = store_version;
#endif
#ifndef MUTANT_NO_RESTART_WAIT
  controllers[i].restart_timer = LEASE
#endif
}

inline reconnect_relay(i) {
#ifndef MUTANT_CLOSE_ENDS_LEASE
  if
  :: controllers[i].subscription_id != 0 ->
     controllers[i].closed_lease_timer = MAX(controllers[i].closed_lease_timer, controllers[i].lease_timer)
  :: else
  fi;
  for (v : 1 .. WRITES) {
    controllers[i].closed_push_timers[v] =
        MAX(controllers[i].closed_push_timers[v], controllers[i].push_timers[v])
  }
#endif
  clear_session(i);
  controllers[i].is_connection_lost = false;
  clear_channel(to_controller[i]);
  clear_channel(to_relay[i]);
  if
  :: HAS_COUNTED_LEASE(i) ->
     sessions[i].previous_lease_timer = MAX(sessions[i].previous_lease_timer, sessions[i].lease_timer)
  :: else
  fi;
  sessions[i].lease_timer = 0;
  sessions[i].is_covered = false;
  if
  :: is_subscribed -> to_controller[i] ! Subscribe, 0, subscription_id
  :: else
  fi
}

active [CONTROLLERS] proctype run_session() {
end:
  do
  :: d_step { IS_QUIESCENT && len(to_controller[_pid]) < CAPACITY ->
              to_controller[_pid] ! LeaseRequest, LEASE, 0 }
  :: d_step { IS_QUIESCENT && controllers[_pid].revision < store_version && len(to_relay[_pid]) < CAPACITY ->
              apply_next_write(_pid); check_property() }
  :: d_step { (_pid != 0 || IS_QUIESCENT) && !controllers[_pid].is_connection_lost &&
              len(to_controller[_pid]) > 0 && len(to_relay[_pid]) < CAPACITY ->
              receive_at_controller(_pid); check_property() }
  :: d_step { (_pid != 0 || IS_QUIESCENT) && len(to_relay[_pid]) > 0 &&
              (len(to_controller[_pid]) < CAPACITY || !(to_relay[_pid] ? [Push, _, _])) ->
              receive_at_relay(_pid); check_property() }
  :: d_step { IS_QUIESCENT && controllers[_pid].loading_subscription_id != 0 && len(to_relay[_pid]) < CAPACITY ->
              answer_subscription(_pid, controllers[_pid].loading_subscription_id) }
  :: d_step { _pid == 2 && IS_QUIESCENT -> controllers[_pid].is_partitioned = true }
  :: d_step { controllers[_pid].is_partitioned && IS_QUIESCENT -> expire_lease(_pid); check_property() }
  :: d_step { _pid == 0 && IS_QUIESCENT -> restart_controller(_pid); check_property() }
  :: d_step { _pid == 0 && IS_QUIESCENT -> reconnect_relay(_pid); check_property() }
  od
}

active proctype run_environment() {
end:
  do
  :: d_step { IS_QUIESCENT && store_version < WRITES -> store_version++ }
  :: d_step { IS_QUIESCENT && len(to_controller[0]) < CAPACITY &&
              (is_subscribed || subscription_id < SUBSCRIPTIONS) ->
       is_subscribed = !is_subscribed;
       subscription_id = subscription_id + is_subscribed;
       is_face_in_use = false;
       face_version = 0;
       type = (is_subscribed -> Subscribe : Unsubscribe);
       for (c : 0 .. CONTROLLERS - 1) {
         sessions[c].is_covered = false;
         to_controller[c] ! type, 0, subscription_id
       }
       skip
     }
  :: d_step { IS_QUIESCENT ->
       for (c : 0 .. CONTROLLERS - 1) {
         DECREMENT(controllers[c].restart_timer);
         DECREMENT(controllers[c].lease_timer);
         DECREMENT(controllers[c].closed_lease_timer);
         DECREMENT(sessions[c].lease_timer);
         DECREMENT(sessions[c].previous_lease_timer);
         for (v : 1 .. WRITES) {
           DECREMENT(controllers[c].push_timers[v]);
           DECREMENT(controllers[c].closed_push_timers[v])
         }
       }
       age_lease_messages(to_controller[0]);
       age_lease_messages(to_relay[0]);
       check_property()
     }
  od
}
