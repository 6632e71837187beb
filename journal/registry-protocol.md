# The face registry protocol

The problem is P4: after a write is acknowledged, no relay may use an older face, although relays can be
paused or cut off, controllers restart, and the store can be down for longer than any lease. The initial
plan was quorum leases over a change log that every controller streams to every relay. The quorum leases
stayed. Most of the rest changed, for the reasons below.

All real-cluster figures in this file are from a 32-core AMD EPYC virtual machine that was compiling and
running other clusters at the same time (load average 30 to 140, one shared disk). Compare only neighbouring
runs. docs/design/registry.md has the later figures. [lease-groups.md](lease-groups.md) extends this protocol.

## Who hears about a write

| Option | Messages with relays per write, at 200 relays | A dead relay delays |
| --- | --- | --- |
| Stream the log to every relay; confirm one revision watermark | 3 × 200 × 2 = 1,200 (360,000/s at 300 writes/s) | every write, for a lease |
| Push only to the creator's subscribers; confirm a watermark | 3 × 2 × 2 = 12, and 0 for an offline creator | every write after the first one to its creators |
| The same, with a watermark and a list of blocked creators | 12 or 0 | only writes to its own creators |

These are counts, not measurements; only the last option was built. The push carries the face, so frames never
wait for a fetch, and a store outage just after a commit cannot leave a relay knowing that its face is outdated
without having the successor.

The price is that a lease no longer means "you have the log". It means "I wait for you on the faces that I have
answered". That needs three extra rules on the relay, each found by constructing a counterexample and later
kept as a Spin mutant:

- A lease counts only while its controller has answered every face in use. Otherwise a controller that is still
  loading the face grants a lease and confirms a write to that face without the relay.
- An answer names its subscription. Otherwise a push that was in flight across an unsubscribe and a subscribe
  is taken for the new answer, although the controller confirmed a later write in between.
- The lease of a closed connection bridges a reconnection, but ends when another face comes into use.

A push blocks a write until the end of the last lease granted *before* it, not until the session's lease
expires. With the obvious rule, a relay that can send but not receive renews forever and blocks writes forever.

## What a controller keeps in memory

Loading one million faces at start-up means reading more than 512 MB, ten times that at ten times the target.
Controllers instead load on demand and keep the subscribed faces plus 64 MiB. A restart reads one key: from
SIGKILL to the first answered read took 0.25 and 0.34 s (40,000 creators; the path does not depend on the count).

That opens two holes during a store outage. A new stream's face may be in no cache, so admission waits for
`load_face` and refuses otherwise. It may be in only the leader's cache while relays need a majority, so
controllers also ask each other. A record from any source carries the revision at which it was read, and is
accepted only if the cache entry has seen every change since then. That one rule also makes stale etcd reads
harmless: removing it fails 9 of the 40 seeded fault schedules.

## Committing

Revisions are the registry's own dense counter, and each batch is conditional on the head key. One condition
then proves that the cache against which the writes were checked is current, and a gap is detectable by
arithmetic. The alternative was one log per controller, ordered by etcd's revision. It has no contention, but
its revisions are sparse, so a controller could not apply a peer's batch without asking the store.

I expected contention on the head to be harmless. It is not: a controller that loses must rebuild its batch, and
the winner's next batch is already in flight. Writes are now forwarded, without a reply, to the controller that
committed last; the origin sees its fingerprint in the log or commits the write itself after 150 ms.
300 writes/s for 6 s from 48 clients spread over three controllers, alternating:

| Version | p50 | p99 | Failed batches |
| --- | --- | --- | --- |
| Each controller appends | 9.6, 10.4 ms | 54, 65 ms | 1,209, 1,259 |
| Forwarding | 7.2, 6.8 ms | 17, 16 ms | 0, 1 |
| Each controller appends, on starved cores | 90 ms | 693 ms (worst 3.8 s) | 490 |

With all clients on one controller the two versions are the same code path, and gave p99 14, 18, 123 and 188 ms,
which shows how noisy the machine was.

## A wrong guess that lost a write

A retry is recognized by a 64-bit fingerprint of request ID, expected version and content. I first passed the
expected version as the XXH3 seed. For inputs of up to 8 bytes XXH3 mixes the seed in linearly, so the IDs "121"
and "123" with nearby versions collided, and a deletion was acknowledged as a retry without being applied. My
own seeded test used long random IDs and could not see it; the cluster simulator, with counter IDs, found it in
3 of a few hundred seeds. The fingerprint is now one hash over all fields.

## A PUT without a version

A controller cannot tell a fresh request from one that waited in its socket buffer during a pause, so "read the
version, then swap" on the server lets a delayed write undo a later one. Options: reject with 428 (safe,
inconvenient); a client timestamp (compares clocks); or redirect with 307 to the URL with the current version.
The redirect is one flag in curl, and a client that has given up does not follow it.

## Importing one million creators

| Version | 40,000 faces of 512 bytes | CPU of the etcd leader | One million |
| --- | --- | --- | --- |
| etcd's JSON gateway | 23.8 s | 11 s (followers 3 s) | stopped unfinished after 240 s |
| gRPC through libcurl's HTTP/2 | 4.9 s | 2 s (followers 1 s) | 49, 58, 53, 76 s |

I had suspected the cost of writing each face twice, in its record and in the log. It was the gateway: about
70 ms of CPU for each 600 KB request. A unary gRPC call is a five-byte prefix on a protobuf message, so it needed
no new library. The importing controller now spends about 40 µs per face, of which JSON parsing is the largest
part. Its `/healthz` latency during an import was p99 13 to 27 ms and at most 36 ms (98 ms with the gateway).
That is more than the few milliseconds that I aimed for, and far below the 750 ms at which silence matters;
smaller batches would lower it and add a disk sync for each.

## Client connections

With HTTP/1.1 each write in flight needs a connection. In one run on starved cores the open-loop load collapsed:
delayed writes opened new connections, 52% of all samples were in libcrypto, and no write was acknowledged. The
client now adds at most one connection per 25 ms for each controller, up to 80, and lets losing attempts finish
instead of closing their connections. With enough CPU this changes nothing measurable (p99 90 and 42 ms with the
limit, 45 and 73 ms without). I could not reproduce the full collapse, so the gain is unproven; the bound on
descriptors is certain.

## The 50 ms target

One million creators, 300 writes/s, p99 acknowledgment, on 8 shared cores:

| Streams | p50 | p99 | p99 lag of the load generator | Note |
| --- | --- | --- | --- | --- |
| 500 | 66 ms | 1,630 ms | 37 ms | Streams stalled in the first seconds; probably TLS handshakes |
| 200 | 29 ms | 124 ms | 21 ms | The same stall, shorter |
| 200 | 19 ms | 96 ms | 15 ms | After TLS moved to X25519 and the client's connections were bounded |
| 200 | 16 ms | 82 ms | 11 ms | The same build |

Later, on 28 nearly idle cores, three runs gave p99 31, 27 and 28 ms, which confirms the guess that follows.

The figure follows the generator's own lag, and the API alone gave p50 6 to 7 ms with 10,000 creators, so I
believe that most of it is the machine. That is not shown. If it misses on an idle machine too, two things are
left to try. The first write to a creator takes two round trips, because the client learns the version from a
conflict (3,170 conflicts for 6,018 writes). The busiest creator gets about 21 writes/s, one at a time, so its
queue multiplies any delay. The controller's profile is flat, at about 0.23 cores.

## Checking

The Spin model is exhaustive for one controller with two writes, two subscriptions and overlapping leases
(718,340 states), and for three controllers with one write, where only one controller has delayed messages and
restarts (3,140,226 states). It does not model the store, the cache, forwarding or more than one creator.

The mutants were worth more than the passing run. Two of them passed at first, each exposing a model that was too
kind: controllers answered subscriptions instantly, the other controllers could not be partitioned, and all
leases expired on the same tick.

The same exercise on the C++ code, with nine one-line mutations:

| Mutation | Seeded schedules that fail, of 40 | Directed test |
| --- | --- | --- |
| Closing a connection ends the lease | 37 | yes |
| One confirmation acknowledges | 33 | |
| No wait after a restart | 11 | yes |
| A stale record fills the cache | 9 | |
| Confirm while faces are being reloaded | 1 | |
| Count a lease that does not cover every face | 1 | added |
| Ignore the subscription ID | 0 | added |
| Keep a closed session's lease for a later face | 0 | added |
| Time the lease from the grant | 0 | added |

Random schedules rarely line up three faults within a millisecond, so the last four got scripted tests.

## Revisions after a store rollback

The rollback alarm took up to a second, and a controller that restarted from the rolled-back store could commit another
write under a lost revision meanwhile. Waiting for every peer would stop writes while one controller is down, and a
fixed delay would slow every restart. Instead a controller appends only once a majority of controllers that can
confirm has reported, and while no node has reported a higher revision. That costs no availability, because the write
needs the same majority for its acknowledgment. If a majority has restarted, the wait is one lease, in which the
relays report too.

Writing the tests exposed a worse case that needs no restart. A controller that had missed revision 2 committed its own
revision 2, and counted its peers' confirmations of the lost one, so the write was acknowledged. A confirmation now
carries a batch ID, which the receiver compares with its last 16,384 batches. All three tests in `lease_test.cpp`
failed before these changes. The Spin model has no store, so it covers neither rule.

## Known limits

- The rollback alarm is a second line of defence behind the store supervisor, and needs a reachable node that
  remembers the lost revision. docs/design/guarantees.md lists the remaining cases.
- One head key serializes all batches. Ten times the target needs a head, a log and a confirmation per shard; the
  keys already carry a shard number.

## A conflict is a read

A cached version above the expected one proves a conflict, so the controller answered at once. The refusal was right, but
the version in it could be stale: the promise check saw version 36 reported 6 ms after version 56 was acknowledged, by a
controller that had just been paused. A conflict now waits for the same barrier as a read. That costs one store write,
shared by all requests that wait together.

## The margin of the write latency

Release 0.1.0 had a p99 of 31, 27 and 28 ms with one million creators, and b9f8531 had 37, 51 and 41 on the same kind of machine. I
suspected the new backup of stream ends, so I alternated the final source with 17f1ab6, which lacks it:

| Source | p50, ms | p99, ms | Steal, core-seconds |
| --- | --- | --- | --- |
| 17f1ab6 | 29 / 26 / 24 | 67 / 52 / 48 | 204 / 27 / 2 |
| 810810f | 30 / 31 / 23 | 76 / 67 / 46 | 189 / 124 / 3 |

The latency follows the steal, and the two quiet runs agree, so the backup is not the cause. The p50 is also 9 ms higher than in the runs of
0.1.0. Whether the host or an earlier change of 0.2.0 explains that is open: I did not alternate with 0.1.0.

Four 8-core machines ran the final source once each. Three gave 69, 59 and 76 ms. On the fourth, which had been running the test
suites, `bench` exited with code 1 and no report, and I did not keep its output.
