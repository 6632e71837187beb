/*
 * The stream record of docs/design/stream-record.md, for one creator and two relays, one of which can be cut off.
 * Properties:
 * - The relays can never show two different streams, nor a stream that is older than one that could be shown.
 * - Only a stream that a publisher has opened replaces an open one.
 * - No stream ID is granted twice, and no stream is shown after a restore that it precedes.
 * - The answer to "the stream after n" passes over no shown stream without saying so.
 *
 * Elections fence nothing: each of LEADERS leaders acts at any time, on a copy of the record that may be old, and
 * its write can be delayed for any time. Any granted stream can be assigned to any relay at any time.
 * registry.pml and lease_group.pml prove what this model assumes of leases: a relay that counts a lease, also
 * through its lease group, has every confirmed version of a record that it uses.
 *
 * check_stream_record.sh sets STREAMS, LEADERS, VERSIONS and RESTORES. Each MUTANT_ macro removes one rule of the
 * protocol and must produce a counterexample.
 */

#define RELAYS 2
#define NO_LEASE 0
#define GROUP_LEASE 1  /* The relay is cut off from the controllers, and its lease group renews its lease. */
#define DIRECT_LEASE 2
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HAS(set, stream) (((set) >> (stream)) & 1)
#define IS_OPEN(version) (records[version].is_open && records[version].current >= first_stream)
#ifdef MUTANT_RELAY_IGNORES_RECORD
#define IS_CLOSED(version, stream) false
#else
#define IS_CLOSED(version, stream) \
  ((stream) < records[version].current || ((stream) == records[version].current && !records[version].is_open))
#endif
#ifdef MUTANT_RELAY_IGNORES_LEASE
#define HAS_LEASE(r) true
#else
#define HAS_LEASE(r) (leases[r] != NO_LEASE)
#endif
#define CAN_SHOW(r) (is_permitted[r] && HAS_LEASE(r) && !IS_CLOSED(relay_versions[r], relay_streams[r]))
#ifdef MUTANT_CONFIRMATION_IGNORES_GROUP
#define HAS_APPLIED(r) (relay_streams[r] == 0 || relay_versions[r] > confirmed || leases[r] != DIRECT_LEASE)
#else
#define HAS_APPLIED(r) (relay_streams[r] == 0 || relay_versions[r] > confirmed || leases[r] == NO_LEASE)
#endif

typedef Record {
  unsigned current : 2;
  unsigned forgotten : 2;  /* The record lists only its current stream. */
  bool is_open;
  bool needs_confirmation
};

/* The store */
Record records[VERSIONS + 1];
byte head, confirmed, first_stream, restore_count;

/* The leaders. A write is a compare-and-swap on its base version. */
Record writes[LEADERS];
byte write_bases[LEADERS];
bool is_writing[LEADERS];
byte permitted_streams;  /* A set: an assignment without awaits_record has been sent. */
byte usable_ids = 14;    /* A set: the IDs that the leaders' terms can still grant. */

/* The relays */
byte relay_streams[RELAYS], relay_versions[RELAYS], leases[RELAYS] = DIRECT_LEASE;
bool is_permitted[RELAYS];

/* What has happened. The first three are sets. */
byte granted_streams, opened_streams, shown_streams, newest_shown_stream, ended_by_restore;

byte i, n;

inline check_relays() {
  for (i : 0 .. RELAYS - 1) {
    if
    :: CAN_SHOW(i) ->
       assert(!(relay_streams[i] < newest_shown_stream || relay_streams[i] <= ended_by_restore));
#ifdef MUTANT_SUCCESSOR_IS_NEVER_SHOWN
       /* Not a protocol change: its counterexample shows that the properties do not hold vacuously. */
       assert(!(shown_streams != 0 && !HAS(shown_streams, relay_streams[i]) && leases[1 - i] == NO_LEASE));
#endif
       newest_shown_stream = relay_streams[i];
       shown_streams = shown_streams | (1 << relay_streams[i])
    :: else
    fi
  }
  assert(!(CAN_SHOW(0) && CAN_SHOW(1) && relay_streams[0] != relay_streams[1]))
}

/* A controller with `version` answers every request for the stream after n. */
inline check_lookups(version) {
  for (n : ended_by_restore .. STREAMS - 1) {
    for (i : n + 1 .. STREAMS) {
      if
#ifdef MUTANT_DENIAL_FROM_OLD_COPY
      :: HAS(shown_streams, i) && records[version].current <= n -> assert(!HAS(shown_streams, i))
#else
      :: HAS(shown_streams, i) && records[version].current <= n && version == head -> assert(!HAS(shown_streams, i))
#endif
      :: HAS(shown_streams, i) && records[version].current > i -> assert(!(records[version].forgotten <= n))
      :: else
      fi
    }
  }
}

inline copy_record(target, source) {
  target.current = source.current;
  target.forgotten = source.forgotten;
  target.is_open = source.is_open;
  target.needs_confirmation = source.needs_confirmation
}

inline clear_write(l) {
  copy_record(writes[l], records[0]);
  write_bases[l] = 0;
  is_writing[l] = false
}

inline start_opening(l, version, stream) {
  writes[l].current = stream;
#ifndef MUTANT_NO_FORGOTTEN_STREAM
  writes[l].forgotten = records[version].current;
#endif
  writes[l].is_open = true;
#if defined(MUTANT_REPLACEMENT_IS_NOT_CONFIRMED)
  writes[l].needs_confirmation = version > confirmed;
#elif defined(MUTANT_END_IS_NOT_CONFIRMED)
  writes[l].needs_confirmation = IS_OPEN(version);
#else
  writes[l].needs_confirmation = IS_OPEN(version) || version > confirmed;
#endif
  write_bases[l] = version;
  is_writing[l] = true
}

#ifdef MUTANT_OLDER_STREAM_REOPENS
#define IS_NEWER(version, stream) ((stream) != records[version].current)
#else
#define IS_NEWER(version, stream) ((stream) > records[version].current)
#endif
#ifdef MUTANT_GRANT_REPLACES
#define MAY_REPLACE(stream) true
#else
#define MAY_REPLACE(stream) HAS(opened_streams, stream)
#endif

inline grant_stream(stream) {
  if
  :: HAS(usable_ids, stream) ->
     assert(!HAS(granted_streams, stream));
     usable_ids = usable_ids & ~(1 << stream);
     granted_streams = granted_streams | (1 << stream);
     if
     :: opened_streams = opened_streams | (1 << stream)
     :: skip  /* The request was abandoned. */
     fi
  :: else
  fi
}

/* Stream 0 stands for an end or an expiry, which may also close a stream that continues. */
inline start_write(l, version, stream) {
  if
  :: HAS(granted_streams, stream) && stream >= first_stream && IS_NEWER(version, stream) &&
     (MAY_REPLACE(stream) || !IS_OPEN(version)) ->
     start_opening(l, version, stream)
  :: stream == 0 && IS_OPEN(version) ->
     copy_record(writes[l], records[version]);
     writes[l].is_open = false;
     write_bases[l] = version;
     is_writing[l] = true
  :: else
  fi
}

inline finish_write(l) {
  if
#ifdef MUTANT_NO_COMPARE_AND_SWAP
  :: head < VERSIONS ->
#else
  :: head < VERSIONS && write_bases[l] == head ->
#endif
     assert(!(IS_OPEN(head) && writes[l].current > records[head].current &&
              !HAS(opened_streams, writes[l].current)));
     head++;
     copy_record(records[head], writes[l])
  :: else
  fi;
  clear_write(l)
}

inline read_record(version) {
  if
  :: IS_OPEN(version) && (!records[version].needs_confirmation || version <= confirmed) ->
     permitted_streams = permitted_streams | (1 << records[version].current)
  :: else
  fi;
  check_lookups(version)
}

inline run_relay(r) {
  if
  :: leases[r] == DIRECT_LEASE && granted_streams != 0 ->
#ifdef MUTANT_SUBSCRIPTION_ACCEPTS_OLD_RECORD
     select(selected_version : oldest_version .. head);
#else
     selected_version = confirmed;
#endif
     select(selected_stream : 1 .. STREAMS);
     relay_streams[r] = (HAS(granted_streams, selected_stream) -> selected_stream : 0);
     relay_versions[r] = (relay_streams[r] == 0 -> 0 : selected_version);
     is_permitted[r] = false
#ifdef MUTANT_RELAY_IGNORES_AWAITS_RECORD
  :: relay_streams[r] != 0 -> is_permitted[r] = true
#else
  :: HAS(permitted_streams, relay_streams[r]) -> is_permitted[r] = true
#endif
  :: relay_streams[r] != 0 && leases[r] == DIRECT_LEASE && relay_versions[r] < head -> relay_versions[r]++
  :: r == 0 && leases[r] != NO_LEASE -> leases[r]--
  :: leases[r] != DIRECT_LEASE ->
     leases[r] = DIRECT_LEASE;
     relay_versions[r] = (relay_streams[r] == 0 -> 0 : MAX(relay_versions[r], confirmed))
  fi
}

/* Every node is stopped, and the store gets the content of `version`. The new term is above every earlier one. */
inline restore_store(version) {
  restore_count++;
  head++;
  copy_record(records[head], records[version]);
  confirmed = head;
  oldest_version = head;
  permitted_streams = 0;
  for (i : 1 .. STREAMS) { ended_by_restore = (HAS(granted_streams, i) -> i : ended_by_restore) }
  for (i : 0 .. RELAYS - 1) { relay_streams[i] = 0; relay_versions[i] = 0; is_permitted[i] = false }
#ifndef MUTANT_RESTORE_KEEPS_STREAMS
  first_stream = ended_by_restore + 1;
#endif
#ifdef MUTANT_RESTORE_KEEPS_TERM
  usable_ids = 14 & ~((2 << records[head].current) - 1)
#else
  usable_ids = usable_ids & ~((2 << ended_by_restore) - 1)
#endif
}

active proctype run_cluster() {
  byte oldest_version, node, selected_version, selected_stream;
  do
  :: atomic {
       if
       :: select(selected_stream : 1 .. STREAMS); grant_stream(selected_stream)
       :: select(node : 0 .. LEADERS - 1);
          if
          :: is_writing[node] -> finish_write(node)
          :: else ->
             select(selected_version : oldest_version .. head);
             select(selected_stream : 0 .. STREAMS);
             start_write(node, selected_version, selected_stream)
          fi
       :: select(selected_version : oldest_version .. head); read_record(selected_version)
       :: run_relay(0)
       :: run_relay(1)
       :: confirmed < head && HAS_APPLIED(0) && HAS_APPLIED(1) -> confirmed++
       :: restore_count < RESTORES && head < VERSIONS ->
          select(selected_version : oldest_version .. head);
          restore_store(selected_version)
       fi;
       check_relays();
       node = 0; selected_version = 0; selected_stream = 0; i = 0; n = 0
     }
  od
}
