# Leases that outlive the controllers

A relay needed a lease from two of three controllers, so anything that silenced two of them turned every stream black: a pause of 1.6 s
cost 10.7 s. A longer lease is no fix, because a relay behind a partition would ignore a deletion for all of it. The goal was a second
source of short leases, with writes that still wait at most 5 s for a failed relay. docs/design/leases.md has the rules.

## Options

Only the last one was built; the others failed on paper.

| Option | Why not |
| --- | --- |
| Relays are the only source of leases | The loss of three group members blanks everything, and the controllers cannot replace a group that may still be running. |
| One group for the cluster, agreed through the store | It needs its own reconfiguration protocol, and a second kind of confirmation in the write path. |
| Members get a log of invalidations and pass it on with each grant | Only the affected creator goes black on a cut-off relay. But members need a bounded log, a cursor for each relay and recovery after a restart, and a restarted controller must send them every write. |
| Members refuse relays below a registry revision | After an outage every relay is a few writes behind the head, so a controller that restarts and crashes again blanks them all. |
| **Each controller delegates the renewal of its own lease** | Built. |

Delegation is local to one controller: its lease has ended when the grant has expired and its serial is fenced. The majority rule, the
confirmations and the write path did not change. Controllers need not agree on a group; they select the same one by a hash, so a relay
has five connections for it and not fifteen. One mechanism, the fence, covers an unreachable relay, a restart and a change of group.

The price is that a fence is not selective. A relay that is cut off from running controllers loses all its streams at the first write
for one of them. They then move to relays that the controllers reach, which is where they should be.

## Small clusters

With one relay, "a write waits 5 s after a relay fails" and "streams survive without controllers" contradict each other: the controllers
cannot tell its crash from a partition. I kept the deletion prompt, so one relay has no group. With two, both must renew and one answer
fences. The same argument blocks writes when three of five members vanish together, which is what `max_outage_ms` bounds.

`up` selects new ports on each start, so its controllers would have waited 180 s for members that no longer exist. Identifying members by
node name would be unsafe if two processes shared a name. `up` knows that its earlier relays are dead, and says so with `deployment_id`.

Members were named by address until [relay-roster.md](relay-roster.md).

## Timing

The default lease went from 5 s to 4 s. A restarted controller waits one lease from its start, so 5 s could never give "writes resume within
5 s". The stored longest lease used to be permanent; it now falls once the older leases have expired.

A member answers a fence at once with the remaining time of its grants, instead of reporting when they have expired. With the second form, a
group of three whose relays are replaced 2 s apart loses its quorum before the first fence completes.

## The model

`lease_group.pml` was written first. Its first version had 13.9 million states and passed one weakened variant, which fences only the newest
group: with two serials, the second could never be fenced. With a third serial for fences, and delays for only one member, it has 2.2 million
states and all ten variants fail. The thirteen searches take 20 s on one core. It has one controller and no store, and does not model coverage.

The same exercise on the C++ code:

| Mutation | Seeded schedules that fail, of 40 | Directed test |
| --- | --- | --- |
| A relay has a lease without the overrides | 40 | |
| A write ignores the fence | 38 | yes |
| A fence's answer ignores the grants | 36 | yes |
| The fence quorum is one smaller | 17 | yes |
| A restarted member accepts old serials | 4 | yes |
| A restart ignores earlier groups | 1 | yes |
| A restarted member does not wait | 1 | repaired: the members' own closed sessions had hidden it |
| No outer bound | 0 | yes |
| A delegation counts while a face is uncovered; or after such a session closes; or for a later face | 0, 0, 0 | added |
| A group is used before it is stored | 0 | added |

## What the first version got wrong

All three cost black frames, not safety, so the model could not show them.

- **A healing partition ended every lease** in 12 of 200 simulator seeds. Controllers that heard no relay selected an empty group. On healing, they
  answered the held requests with grants that had already expired, and those replaced a working delegation. Now a controller that hears nobody keeps its
  group, a relay takes a new group only from a recent grant, and a member gets no fence until it has been heard for 1.5 s.
- **A fenced relay lost 1 to 3 frames of each stream**, because it reported its state only when the lease had ended. It now hands its streams over in the
  last quarter of the lease.
- **After a real partition of 19 s, relays stayed silent for 8 s more**, in TCP's retransmission backoff. The simulator has none. Controller links now
  reconnect after 3 s without an acknowledgment.

## Messages

On virtual hosts a message with its wake-up costs a controller about 100 µs, so the count matters and the size does not. These are messages that a
controller receives, counted in the simulator:

| | Release 0.2.0 | First version | Now |
| --- | --- | --- | --- |
| Lease requests, for each relay and second | 4 | 2 | 1 |
| For a write to a live creator that another controller commits | not counted; the same code | 7 | 5 |

A confirmation was sent on every change, including "this write is now blocked". One that confirms nothing new now waits for the 50 ms tick. At 200 relays
and 100 writes/s that is 700 messages/s instead of 1,500, or a calculated 0.07 cores; at ten times both, 0.7 cores before any batching. A member handles
two requests a second from each relay.

## The 2 s write latency

The p99 of 2,073 ms at the full node count was not a slow write. A creator's writes are compare-and-swaps, so the benchmark sends them one at a time, and
measures each from its planned time. With a Zipf exponent of 1, the busiest creator has 7 to 9% of the writes, so the p99 is the tail of that one queue. It
diverges as a write approaches 110 ms. In the simulator, at 100 writes/s for 50,000 creators, without any fault (one run each):

| One-way latency, ms | 5 | 10 | 16 | 20 | 24 |
| --- | --- | --- | --- | --- | --- |
| Zipf: p50 / p99, ms | 25 / 42 | 49 / 124 | 77 / 403 | 97 / 1,606 | 117 / 6,521 |
| Uniform: p50 / p99, ms | 15 / 17 | 27 / 31 | 43 / 49 | 53 / 61 | 63 / 73 |

The uniform writes are also shorter, because few of their creators are live. That run of release 0.1.0 had controllers at up to 0.8 cores, and killed the busiest
relay, whose creators' writes waited 5 s. It did not record a p50, so how much each of the two contributed is not known.

A third of the writes began with a conflict, because the client did not know the version, and each conflict waited for a store write so that its version would
be current. A client that retries anyway now asks for `stale_conflict`. On 64 hosts, p50 and p99 were 36 and 141 ms before this and the fewer messages, and 34 and
106 ms after: one run each, both with a relay kill, and with other changes in between. **That misses the 100 ms target.** What is left to try is one hop of eight:
a relay could report a new version to every controller when the first one pushes it.

## Times on a real cluster

Three runs on one shared 32-core virtual machine, with default settings: four relays of two event loops, and three streams of 10 frames/s. All
controllers and store members were killed for 60 s, and one stream's primary relay after 30 s. No stream lost a frame.

| | Seconds |
| --- | --- |
| `admin force-black` during the outage | 0.46 / 0.45 / 0.46 |
| From the start of the controllers and the store until a deletion for the killed relay's creator is acknowledged | 4.08 / 4.08 / 4.13 |
| The same deletion right after a relay is killed, with running controllers | 3.22 / 3.22 / 3.16 |
