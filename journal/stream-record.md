# One record says which stream is live

It supersedes `stream-ends.md`, `stream-ledger.md` and `stream-replacement.md`.

## The problem

Six structures said whether a stream was live: the leader's table, its recently removed streams, the ledger, the log of ends, the relays' inventories and their
pending ends. No grant waited for the store, so each outage needed another copy of a replacement: in the leader's answers to pings, in the change record, and in a list of
streams that each relay sent every second. Three wrong answers were left, each with an expected failure or a README entry. A replaced stream stayed live on a relay
that was cut off with its lease group. It could resume after a crash during a store outage. And `subscribe` could miss a stream, because only the leader that
removed a stream knew when it had ended.

## Decisions

### Where the record lives

| Option | Verdict |
| --- | --- |
| A field of the creator's `FaceRecord` | Each start would rewrite up to 16 KB of face, and change its version. |
| A second log with its own head | It needs its own histories, revision marker and confirmations, or a rollback that loses only stream writes goes unnoticed. |
| The same log, with a flag on the record | A controller of 02fe6bb ignores the flag, and would take the record for the creator's face. |
| **The same log, under IDs above 2^63** | Controllers of 02fe6bb cache, push and confirm such records without knowing what they are, so a rolling upgrade works. |

There is one such ID less than there are creators, because the overrides have 2^63. Refusing creator 2^63 - 1 would have broken a documented ID, so the last two creators share a value.

The costs: face versions have gaps, and the change record must cover the revisions of stream writes. It stores only their ranges. A backup omits the records.

### When a stream is written

| Option | First frame | Drawback |
| --- | --- | --- |
| Always at the opening | Waits for a write, which takes up to 110 ms of its 140 ms | Every slow fsync blanks the first frames of every new stream. A grant is useless once the controllers fail. |
| Always at the grant | No wait | An abandoned request replaces a live stream. |
| **At the grant if no stream is open, and otherwise at the opening** | Only a successor waits | The record can name a stream that is never opened. |

The first two were rejected on these arguments, not built. Each start takes one write (`StartAndReplacementTakeOneWriteEach`). A recorded grant also made the retry
of an `AdmitRequest` idempotent across leaders, so only a successor can still be granted twice.

A successor's frames are dispatched at once, and their verified results are held until the permit or the deadline. Withholding the face would have needed no new code, but
adds the write to the workers' latency instead of overlapping the two.

A grant that nobody opened must not count as a skipped stream, so its closure carries `is_unopened`. The leader knows that only from the relays' reports. If an opening crosses the
closing write, a second write clears the flag. In the few milliseconds between the two, a lookup can pass over a stream of at most a few frames.

### What a new stream waits for

Waiting for the confirmation of every write would stop all admissions for a lease after a restart of the controllers. The writer therefore sets `needs_confirmation` only if the previous
version had an open stream or was not confirmed. A first stream never waits, and neither does the usual next one. For the same reason a stream write needs only the positions of a
majority of controllers, not the end of their earlier leases.

That was not enough. In 4 of 382 simulator seeds a successor lost both relays while restarted controllers could confirm nothing. Its resume waited for a confirmation that it had had long before,
and its publisher gave up after 60 s. A second write to clear the flag would double the writes of a reconnect storm. Instead the leader puts the revision up to which everything is confirmed into the election key, which it
rewrites every 250 ms anyway. A resume that still lacks its confirmation is installed and black.

The leader tells the relays with `Assignment.awaits_record`. The flag is negative so that the assignments of a 02fe6bb leader are shown as before.

The price is inherent: relays that are lost with most of their lease group look like relays behind a partition, so the next stream of a creator who was live on them waits for up to 180 s.
That happened in 3 of the first 12 simulator seeds, which replace many disks at once. A leader that reaches the store and no other controller can no longer start a stream either.

### Expiry

No index lists the open records. A leader expires the streams that it has released, and finds those of earlier leaders when their record is next read. A scan of a million records after
each election would cost more than it saves. So a stream that lost its publisher during a change of leader stays `OPEN` in the store, and can resume in the first 60 s of a later leader if nobody has asked for it.

### Lookups

A closed stream is a final fact, so any copy of the record may report it. Only "there is no stream" needs a read through consensus, which all waiting lookups share.

A subscriber's first request may reach no controller until a short stream has come and gone, so the record needs times that outlast every controller. They are wall-clock times, as in tokens. The first
answer converts them to a stream ID.

A watch is a request that the controller holds. `subscribe` watches for 1 s at a time, instead of asking every 100 ms. A longer watch would save more requests, but a controller that hangs delays the subscriber by
that long, and a relay retains only 500 ms.

Every controller knows which relays subscribe to a record, and those are the stream's relays. That answers a new subscriber during an election. It cannot tell the primary from the standby, and a stalled
subscriber needs a generation, so the leader still answers while it can.

## What the checks found

- The simulator's `SuccessionChecker` found a silent miss in seed 2 on its first run. A new leader adopted a stream from its standby, with epoch 0, and then got the primary's report of the end. It closed the stream as unopened, because
  only an active status raised the epoch.
- An independent model test found that `subscribe --grace` exited with 0 after a restore had lost a stream. That had been left on purpose, to avoid a false alarm when no stream was lost. A lookup from before the restore now always names a skipped stream.
- The answer without a leader first named a stream that had ended during the outage, because its relay still subscribed (`waiting_subscriber_gets_ended_stream.py`). A relay now reports its unstored ends when it connects.
- The leader refused a forwarded watch as too old, because it had waited on the follower.
- A wrong guess: a resume that checks the new primary's room is enough. With a live leader the streams of dead relays reach the first returning relay as its standbys, so that path checks too. In the test one relay took 30 streams with room for 20.
- The first Spin model chose a version and a stream before every step, and opened streams at any time. It passed 2.7 million states without finishing. The four searches now have 0.3 to 1 million states, and the script takes 30 s of CPU time.

## Measurements

Four cores of a virtual machine under other load, with real etcd. The builds ran alternately.

| | 02fe6bb | With the record |
| --- | --- | --- |
| Median of 100 sequential grants, ms | 4.3 / 4.7 / 4.3 | 6.2 / 6.3 / 6.6 |
| The slowest of them, ms | 12 / 15 / 15 | 15 / 19 / 18 |
| 40,000 ends at once, each with a read and a write, per second | | 32,900 / 32,100 / 35,600 |
| CPU time for each on the leader; on a follower, µs | | 18 / 20 / 18; 3 |

That leaves out the relays' subscriptions to the record: each of a stream's relays adds one on each controller, beside that for the face.

Eighteen simulated scenarios with controller, store and relay faults, surges or short streams pass with 02fe6bb and with the record.

A sweep of 437 random seeds, from seed 13 on, had six failures:

| Seed | Cause |
| --- | --- |
| 104, 436 | They fail in the same way with 02fe6bb. |
| 338 | A stream expired while its publisher waited for a ready relay. A refused resume now restarts the 60 s. |
| 144, 291 | A successor waited for its confirmation 0.2 and 1.7 s beyond the limit of 5 s: in one for restarted controllers with a lease of over 5 s, in the other for the end of a wait for lost relays. The design permits both waits. The limit is unchanged, so the seeds fail. |
| 397 | The pool stayed full, with 3,000 frames/s admitted and 1,300 live. Not traced; it resembles the reservation for a lost relay. |

## Left to do

[reconnect-storm.md](reconnect-storm.md) has the lookups on followers, the crossing of an opening with its closure, and the records of deleted creators.

- `RequestQueue::process_requests()` visits every waiting request in each step, and `PlacementReconciler::has_room_to_resume()` every stream of a relay.
