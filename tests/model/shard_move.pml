/*
 * The shard move of docs/design/shard-moves.md, for one shard with one creator, and two cells of one relay each.
 * Properties:
 * - At most one cell acknowledges writes or shows frames.
 * - A cell that can do either has every acknowledged write and force-black, and no erased or outdated record.
 * - Versions never decrease.
 * - A cell that has neither the shard nor a pending erasure has no copy of the record.
 *
 * Elections fence nothing: each of DRIVERS leaders of the source acts at any time, and can crash at any step. A
 * request to the target can be delayed for any time. A relay can be cut off, and accepts a direct override without
 * a lease. registry.pml and lease_group.pml prove what this model assumes of leases: a relay that counts one has
 * every confirmed version of a record that it uses.
 *
 * check_shard_move.sh sets MOVES, DRIVERS, WRITES, RESTORES and UNCONFIRMED_OVERRIDES. Each MUTANT_ macro removes
 * one rule of the protocol and must produce a counterexample.
 * MUTANT_MOVE_NEVER_COMPLETES shows that the moves can complete.
 */

#define FOREIGN 0
#define SERVED 1
#define LEAVING 2
#define FROZEN 3
#define ARRIVING 4

#define IDLE 0
#define COPYING 1
#define SEALED 2  /* The freeze is confirmed, and a relay has reported its direct overrides since. */

/* The relay has applied the freeze and has reported since. That also confirms the freeze, as does a lost lease. */
#ifdef MUTANT_LOST_LEASE_SEALS
#define HAS_RELAY_DROPPED(c) (!CAN_SHOW(c))
#else
#define HAS_RELAY_DROPPED(c) (!cells[c].relay_serves)
#endif
#define OTHER(c) (1 - (c))
#define IS_SERVED(c) (cells[c].state == SERVED || cells[c].state == LEAVING)
#define IS_HELD(c) (IS_SERVED(c) || cells[c].state == FROZEN)
#define IS_SENDING(c) (cells[c].state == LEAVING || cells[c].state == FROZEN)
#define CAN_SHOW(c) (cells[c].relay_serves && cells[c].has_lease)
#define DRIVER drivers[d]
#define SOURCE cells[DRIVER.source]
#define TARGET cells[OTHER(DRIVER.source)]
#ifdef MUTANT_NO_TOKEN
#define HAS_TOKEN(is_current) true
#else
#define HAS_TOKEN(is_current) (is_current)
#endif

typedef Cell {
  unsigned state : 3;
  unsigned epoch : 2;
  unsigned revision : 3;
  unsigned version : 3;            /* Of the stored record; 0 if it is absent. */
  unsigned confirmed_version : 3;  /* A lagging majority of controllers may still serve this one. */
  unsigned log_start : 3;          /* The log has every write after this version. */
  bool is_black;
  bool needs_erasure;
  /* While ARRIVING: the copy has the scanned record and the log up to synced_version. */
  bool is_scanned;
  unsigned synced_version : 3;
  bool relay_serves;
  bool has_lease;
  bool has_direct_override;        /* On the relay only. */
  bool is_id_merged;               /* The relay ignores the direct override from now on. */
  bool has_request_hash;           /* The controllers take the request for a repetition. */
  unsigned backup_state : 3;
  unsigned backup_version : 3
};

typedef Driver {
  unsigned phase : 2;
  bit source;
  unsigned epoch : 2;
  bool has_token;
  bool is_scanned;
  unsigned synced_version : 3
};

Cell cells[2];
Driver drivers[DRIVERS];

/* An import whose sender has timed out. */
bit delayed_target;
byte delayed_version;
bool has_delayed_token;

byte acknowledged_version = 1;
bool is_black_acknowledged;
byte move_count, write_count, restore_count;

inline check_cell(c) {
  assert(!(IS_SERVED(c) || CAN_SHOW(c)) || !(IS_SERVED(OTHER(c)) || CAN_SHOW(OTHER(c))));
  assert(!IS_SERVED(c) || cells[c].version >= acknowledged_version);
  assert(!CAN_SHOW(c) || cells[c].confirmed_version >= acknowledged_version);
  assert(!(IS_SERVED(c) && is_black_acknowledged) || cells[c].is_black || cells[c].has_direct_override);
  assert(cells[c].state != FOREIGN || cells[c].needs_erasure || cells[c].version == 0)
}

inline revoke_tokens(c) {
  for (index : 0 .. DRIVERS - 1) {
    drivers[index].has_token = drivers[index].has_token && drivers[index].source == c
  }
  index = 0;
  has_delayed_token = has_delayed_token && delayed_target != c
}

inline drop_copy(c) {
  cells[c].state = FOREIGN;
  cells[c].is_scanned = false;
  cells[c].synced_version = 0;
#ifndef MUTANT_ABANDONED_COPY_IS_KEPT
  cells[c].needs_erasure = true;
#endif
  revoke_tokens(c)
}

inline import_record(c, imported_version) {
  cells[c].version = imported_version;
#ifndef MUTANT_REVISION_IS_NOT_RAISED
  cells[c].revision = (imported_version > cells[c].revision -> imported_version : cells[c].revision)
#endif
}

inline stop_driver(d) {
  DRIVER.phase = IDLE;
  DRIVER.source = 0;
  DRIVER.epoch = 0;
  DRIVER.has_token = false;
  DRIVER.is_scanned = false;
  DRIVER.synced_version = 0
}

/* The target answers once a majority has confirmed the import. */
inline send_import(d, sent_version) {
  if
  :: HAS_TOKEN(DRIVER.has_token) && TARGET.state == ARRIVING ->
     import_record(OTHER(DRIVER.source), sent_version);
#ifndef MUTANT_IMPORT_IS_NOT_CONFIRMED
     TARGET.confirmed_version = TARGET.version
#endif
  :: delayed_target = OTHER(DRIVER.source);
     delayed_version = sent_version;
     has_delayed_token = DRIVER.has_token;
     stop_driver(d)
  fi
}

inline run_driver(d, c) {
  if
  :: DRIVER.phase == IDLE && IS_SENDING(c) ->  /* It reads the table, and may stall afterwards. */
     DRIVER.source = c;
     DRIVER.epoch = cells[c].epoch;
     DRIVER.phase = COPYING
  :: DRIVER.phase != IDLE -> stop_driver(d)
  :: DRIVER.phase != IDLE && !DRIVER.has_token &&
#ifndef MUTANT_OPEN_IGNORES_EPOCH
     TARGET.epoch <= DRIVER.epoch &&
#endif
     (TARGET.state == ARRIVING || (TARGET.state == FOREIGN && !TARGET.needs_erasure)) ->
     revoke_tokens(OTHER(DRIVER.source));
     TARGET.state = ARRIVING;
     DRIVER.has_token = true;
     DRIVER.is_scanned = TARGET.is_scanned;
     DRIVER.synced_version = TARGET.synced_version
  :: DRIVER.has_token && !DRIVER.is_scanned && SOURCE.version > 0 ->
     DRIVER.is_scanned = true;
     DRIVER.synced_version = SOURCE.log_start;
     send_import(d, SOURCE.version)
  :: DRIVER.has_token && DRIVER.is_scanned && DRIVER.synced_version < SOURCE.version ->
     if
     :: DRIVER.synced_version >= SOURCE.log_start ->
        DRIVER.synced_version++;
        send_import(d, DRIVER.synced_version)
     :: else ->
#ifdef MUTANT_LOG_GAP_IS_IGNORED
        DRIVER.synced_version = SOURCE.log_start
#else
        DRIVER.is_scanned = false
#endif
     fi
  :: DRIVER.has_token && DRIVER.is_scanned ->
     TARGET.is_scanned = true;
     TARGET.synced_version = DRIVER.synced_version
  :: DRIVER.phase == COPYING && DRIVER.is_scanned && SOURCE.state == LEAVING -> SOURCE.state = FROZEN
  :: DRIVER.phase == COPYING && SOURCE.epoch == DRIVER.epoch &&
#ifdef MUTANT_NO_FREEZE
     IS_SENDING(DRIVER.source) ->
#elif defined(MUTANT_FREEZE_IS_NOT_CONFIRMED)
     SOURCE.state == FROZEN ->
#else
     SOURCE.state == FROZEN && HAS_RELAY_DROPPED(DRIVER.source) ->
#endif
#ifndef MUTANT_DIRECT_OVERRIDES_ARE_NOT_AWAITED
     SOURCE.is_black = SOURCE.is_black || SOURCE.has_direct_override;
     SOURCE.has_direct_override = false;
#endif
     DRIVER.phase = SEALED
  :: DRIVER.phase == SEALED && DRIVER.is_scanned && HAS_TOKEN(DRIVER.has_token) && TARGET.state == ARRIVING &&
#ifndef MUTANT_LOG_IS_NOT_DRAINED
     DRIVER.synced_version == SOURCE.version &&
#endif
     true ->
     TARGET.state = SERVED;
     TARGET.epoch = DRIVER.epoch + 1;
#ifndef MUTANT_OVERRIDES_ARE_NOT_MOVED
     TARGET.is_black = SOURCE.is_black;
#endif
     TARGET.has_request_hash = TARGET.has_request_hash || SOURCE.has_request_hash;
     TARGET.log_start = TARGET.version;
     TARGET.is_scanned = false;
     TARGET.synced_version = 0;
     revoke_tokens(OTHER(DRIVER.source))
  :: DRIVER.phase != IDLE && SOURCE.state == FROZEN && SOURCE.epoch == DRIVER.epoch &&
#ifndef MUTANT_RELEASE_IS_EARLY
     TARGET.epoch > DRIVER.epoch &&
#endif
     true ->
     SOURCE.state = FOREIGN;
     SOURCE.epoch++;
     SOURCE.is_black = false;
#ifndef MUTANT_OLD_COPY_IS_KEPT
     SOURCE.needs_erasure = true
#endif
  fi
}

/* Every node of the cell stops. The change records have the newest table, and no face. */
inline restore_cell(c) {
  restore_count++;
  cells[c].has_lease = false;
  cells[c].relay_serves = false;
  for (index : 0 .. DRIVERS - 1) {
    if
    :: drivers[index].source == c -> stop_driver(index)
    :: else
    fi
  }
  revoke_tokens(c);
#ifdef MUTANT_RESTORE_USES_OLD_TABLE
  cells[c].state = cells[c].backup_state;
#endif
  if
  :: IS_HELD(c) && cells[c].version != cells[c].backup_version ->  /* A tombstone, and a report of the loss. */
     cells[c].revision++;
     cells[c].version = cells[c].revision;
     /* The target may already serve a frozen shard, with the face that this cell has lost. */
     acknowledged_version = (IS_SERVED(c) -> cells[c].version : acknowledged_version)
  :: else -> cells[c].version = cells[c].backup_version
  fi;
  cells[c].confirmed_version = cells[c].version;
  cells[c].log_start = cells[c].version;
#ifndef MUTANT_RESTORE_KEEPS_CHECKPOINT
  if
  :: cells[c].state == ARRIVING -> drop_copy(c)
  :: else
  fi;
#endif
#ifndef MUTANT_RESTORE_DOES_NOT_ERASE
  cells[c].needs_erasure = cells[c].state == FOREIGN
#endif
}

inline run_cell(c) {
  if
  :: write_count < WRITES &&
#ifdef MUTANT_FROZEN_SHARD_ACCEPTS_WRITES
     IS_HELD(c) ->
#else
     IS_SERVED(c) ->
#endif
     write_count++;
     cells[c].revision++;
     assert(cells[c].revision > cells[c].version);
     cells[c].version = cells[c].revision;
     cells[c].confirmed_version = cells[c].version;
     acknowledged_version = cells[c].version
  :: IS_SERVED(c) && !is_black_acknowledged ->
     cells[c].is_black = cells[c].is_black || !cells[c].has_request_hash;
     is_black_acknowledged = true
  :: !is_black_acknowledged &&
#ifndef MUTANT_FOREIGN_RELAY_ACCEPTS_OVERRIDE
     cells[c].relay_serves &&
#endif
     true ->
     cells[c].has_direct_override = !cells[c].is_id_merged;
#ifdef MUTANT_RELAY_CONFIRMS_DISCARDED_OVERRIDE
     is_black_acknowledged = true
#else
     is_black_acknowledged = cells[c].has_direct_override || cells[c].is_black
#endif
#if UNCONFIRMED_OVERRIDES
  /* A relay without its record stores the override, and does not confirm it. The command repeats its request. */
  :: !is_black_acknowledged && !cells[c].has_lease && !cells[c].is_id_merged -> cells[c].has_direct_override = true
  :: cells[c].has_direct_override ->
     cells[c].has_direct_override = false;
     cells[c].is_id_merged = true;
     cells[c].is_black = cells[c].is_black || IS_HELD(c);
#ifdef MUTANT_DISCARDED_OVERRIDE_HAS_A_HASH
     cells[c].has_request_hash = true
#else
     cells[c].has_request_hash = cells[c].has_request_hash || IS_SERVED(c)
#endif
#endif
  :: cells[c].has_lease = true;
     cells[c].relay_serves = IS_SERVED(c)
  :: cells[c].has_lease = false
  :: IS_HELD(c) -> cells[c].log_start = cells[c].version
  :: cells[c].state == SERVED && move_count < MOVES ->
     move_count++;
     cells[c].state = LEAVING
#ifdef MUTANT_FROZEN_MOVE_IS_CANCELLED
  :: IS_SENDING(c) -> cells[c].state = SERVED
#else
  :: cells[c].state == LEAVING -> cells[c].state = SERVED
#endif
  :: cells[c].state == ARRIVING -> drop_copy(c)  /* The source has been silent for too long. */
  :: cells[c].needs_erasure ->
     cells[c].version = (cells[c].state == FOREIGN -> 0 : cells[c].version);
     cells[c].confirmed_version = cells[c].version;
     cells[c].needs_erasure = false
  :: delayed_version > 0 && delayed_target == c ->
     if
     :: HAS_TOKEN(has_delayed_token) && cells[c].state == ARRIVING -> import_record(c, delayed_version)
     :: else
     fi;
     delayed_version = 0;
     delayed_target = 0;
     has_delayed_token = false
  :: restore_count < RESTORES ->
     cells[c].backup_state = cells[c].state;
     cells[c].backup_version = cells[c].version
  :: restore_count < RESTORES -> restore_cell(c)
  fi
}

init {
  byte index;
  cells[0].state = SERVED;
  cells[0].backup_state = SERVED;
  cells[0].epoch = 1;
  cells[0].revision = 1;
  cells[0].version = 1;
  cells[0].confirmed_version = 1;
  cells[0].backup_version = 1;
  cells[0].log_start = 1;
  do
  :: atomic {
       if
       :: run_cell(0)
       :: run_cell(1)
       :: run_driver(0, 0)
       :: run_driver(0, 1)
#if DRIVERS > 1
       :: run_driver(1, 0)
#endif
       fi;
       check_cell(0);
       check_cell(1);
       /* The record always has a holder. */
       assert(IS_HELD(0) || IS_HELD(1));
#ifdef MUTANT_MOVE_NEVER_COMPLETES
       assert(!(CAN_SHOW(MOVES % 2) && cells[MOVES % 2].epoch == MOVES + 1 && write_count == WRITES &&
                cells[OTHER(MOVES % 2)].version == 0))
#endif
     }
  od
}
