# What `audit` needs to confirm a period

`audit` looked for signs of missing records, and said "no leak" if it found none. Three bugs were cases without a sign.
It now needs evidence that nothing is missing, for two separate questions.

## Has a relay that served the stream lost records?

A relay writes an event when a publisher opens the stream, every 2 s while it is open, and when the publisher has left or
ended and the last frame has been emitted. Each event has the epoch and the next sequence number, and is hashed, copied and
sealed like a frame. On each chain, the stream's records must be consecutive from an opening, or from before the period, to
a closing, or to after the period (`StreamTimeline`). The heartbeat makes that hold for a publisher that sends nothing.

## Has a relay of which no record was found served it?

Only the relays themselves can tell. Each archive has a table of the intervals in which it holds every frame of its relay, and one for its
copies. A crash, a dropped record, a replaced file and a deleted block each leave a gap. Every relay must cover the period, except for the downtimes that
the controllers have recorded. Their file also has each relay's first start, which tells an emptied disk from a new relay.

The first design skipped this question if one stream's frames spanned the period. The sections below say why that failed.

## Rejected, without building them

| Option | Why not |
| --- | --- |
| Take each change of chain for a failover | It finds neither a relay that left no record nor a lost end |
| Always require every relay's coverage | One dead relay of 200 would leave every period unconfirmed |
| The stored node roster as the list of relays | It has no start times and forgets a relay after a day, and a store rollback shortens it |
| Link each stream to the creator's previous one | Admissions are not stored, and no link shows that no later stream exists |

## Cost

- One event every 2 s for each stream, beside 60 frame records at 30 frames/s, and one more SQLite write every 100 ms on the
  recorder's thread. The CPU time was not measured.
- Periods within 5 s of a crash of the stream's relay are not confirmed, where it was 1 s and only with black frames.
- Events are a new field of the block, and coverage a new table, so earlier archives open unchanged. They have neither, so
  they confirm no start, end or handover.

## Two simultaneous streams of one creator

- **Found by** reading the rule above, and shown by `tests/regressions/audit/audit_misses_overlapping_stream.py`.
- **Symptom.** A replaced stream ran on cut-off relays, which were then killed. `--creator` said "no leak" from the records of its successor.
- **Cause.** One stream that spans the period was taken as proof that the creator had no other.
- **Fix.** `audit` now needs the coverage of every relay, the option that the table rejects. Two further
  kinds of evidence keep one dead relay from leaving every period unconfirmed. Each copy request states the interval for which it has all of the sender's
  records, so the holder covers the time before a crash. Each controller reports when its last lease for a relay has ended, which covers the time from 190 s after it.
- **Rejected, on paper.** Requiring coverage only for 180 s after a stream's start: the spanning stream may be the replaced one, and a relay that reaches
  only followers keeps a replaced stream for as long as the store is down.
- **Cost.** From a relay's crash until its restart, or for 190 s, no period of any creator is confirmed.
  A restart of most controllers extends that to their start, because their files have the last contact only to the hour. An idle relay sends a request
  every 2 s, and a holder makes one more SQLite write for each 100 ms of copies. Above about 25,000 frames/s in one process, copies have no coverage.

## Late frames of the previous relay

- **Found by** an independent model test of the audit, in 4 of 4 runs.
- **Symptom.** After a failover, TCP delivered seven old frames to the former primary, 6.7 s late. With the standby and its copy down, `--stream` said "no leak" for 60 unrecorded frames.
- **Cause.** A frame after the period was taken as proof that the publisher had not left.
- **Fix.** `--stream` needs every relay's coverage too. Ignoring the frames just before a closing event would fail on a slow link, where old frames arrive for many seconds.
- **Test.** `tests/regressions/audit/audit_trusts_late_frames_of_previous_relay.py`.

## A run without a log

- **Found by** the same test, in 3 of 3 runs each with a disabled log and with full disks.
- **Symptom.** A stream of a run between two clean runs had no record, and `audit` said "no leak".
- **Cause.** A clean exit covered the time until the next process that wrote the archive.
- **Fix.** Coverage ends at the exit. Controllers record the downtime, which any ready process of that name ends. That also keeps a dead relay's downtime after its return.
- **Cost.** A stop that most controllers miss counts as a crash. An exit waits up to 300 ms for all of them.
- **Test.** `tests/regressions/audit/audit_confirms_run_without_log.py`.

With 21 faults in 22 s on four relays, `audit_under_random_faults.py` gets 19 confirmations in 459 queries. With graceful restarts only, every period is confirmed in the end.

## What remains

Coverage is not sealed, so root on a relay and on its copy's holder can hide a whole
stream, though not a part of one.

`tests/integration/test_audit_coverage.py` checks both directions on real processes. `PRIVACY_RELAY_AUDIT_SEEDS` selects
the seeds of its random faults.

An independent model test found that a downtime starts too early if the controllers restart with a lower `max_outage_ms` than that of their last grants.
That is fixed: the file keeps the largest value for each relay (`audit_trusts_lowered_max_outage.py`).

## The rules in full, and the cost of the log

To find missing records, `audit` also reads 5 s before and after the period. A relay records when a publisher opens a stream
on it, leaves or ends it, and every 2 s in between. `audit` does not confirm a period if:

- sequence numbers are missing, or the stream moved from or to a relay of which no record was found;
- on any relay, the stream's records start without an opening or stop without a closing, as after a crash. That affects the
  periods within 5 s of the last record, because the relay may have emitted frames that its successor recorded as black;
- any relay may have emitted frames without a trace: neither its log nor its copy is known to be complete for the period, because of a
  crash, a partition, a full or replaced disk, a disabled log or its size limit. A stream's own records cannot exclude that: a relay that was cut off
  can emit a replaced stream, or the delayed frames of a publisher that has moved. The verdict says whether they span the period;
- two relays with different `state_directory`s may have held a lease under one name, as for 190 s after a takeover without a graceful stop. A relay of 02fe6bb or
  earlier counts as such a second one until it is upgraded in place.

The last rule needs a majority of the controllers, which keep each relay's last 32 downtimes in `audit-relays-INDEX` in their
`state_directory`. A downtime starts at a graceful stop, or once a silent relay's [leases](../docs/design/leases.md) have certainly ended: about 190 s after its crash (235 s if
its connections stayed open) or after a later restart of the controllers. A controller without that file counts only from the end of its earlier process's leases. Records of c7dc7ce
and earlier are printed, but confirm no period, because they cannot show that none is missing.

The log added 3.4, 3.5 and 4.7 µs of CPU time to a frame of 46 µs, in three pairs of runs with two relays at 6,000 frames/s each
on a busy virtual machine. About 2.2 µs of that is outside the event loop.
