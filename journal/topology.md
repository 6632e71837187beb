# Topology: one pool, six workers per creator, shared-nothing relay loops

[worker-subsets.md](worker-subsets.md) has since limited the pool of each relay, and [relay-owned-health.md](relay-owned-health.md)
has moved health out of the controllers.

## Problem

A worker must hold a creator's face before it can process their frames, and a load takes longer than a frame.
Spreading each stream over 3,000 workers would make nearly every frame a cold load. Pinning a stream to one
worker makes each worker fault a stream outage. And P2 must hold when *any* 10% of workers fail.

## Options

| Option | Evidence | Result |
| --- | --- | --- |
| Isolated cells of relays and workers | An initial model: 0.2 ppm with random faults, 99,035 ppm when the faulty workers are contiguous. Not rebuilt here. | Rejected: one lost rack empties a cell. |
| One pool, 2 workers per creator | Simulator, `bench/ablation/stress.toml`: 119 / 123 / 146 ppm | Rejected: no worker is left for a third attempt. |
| One pool, 3 workers per creator | 3.8 / 13 / 19 ppm | Misses the 10 ppm goal. |
| One pool, 6 workers per creator | 0 / 0 / 3.8 ppm | Chosen. |
| The same, faces loaded on demand | 17 / 23 / 13 ppm | Rejected. |

Six workers cost connections: at full scale a relay's 200 primary and 200 standby streams name about 1,650
distinct workers, so worker I/O cannot be coalesced.

The set depends only on the creator and the workers' names, and prefers distinct failure domains. The standby
therefore computes the same six, and its face loads find the face already there. With many domains, the loss
of one usually takes at most one member from a set.

## Control plane

- **Health has no leader.** Relays send evidence to all three controllers, and each reaches its own verdict. A
  leader would put an election (about 2 s) inside P3's 2 s. A relay needs recent updates from a *majority*: with
  only one, it could listen to the one controller that missed the evidence. Freshness counts from when the relay
  asked, not from when the answer arrived, so an answer that waited in a paused process's socket is stale.
- **The leader installs a stream on its relays before it answers the client.** The initial plan had relays
  verify a signed ticket that expires. Expiry would compare two hosts' clocks, and a new leader could not count
  tickets that were issued but not yet used. With installation first, every ticket in use is known to a relay,
  and expiry runs on that relay's clock. It costs one round trip per admission.

## Threads in a relay

Each event loop is a whole relay with its own port and connections. The alternative, one port and shared worker
connections, needs a cross-thread queue on every result, and atomic reference counts on every buffer. The price
is that connections to workers and controllers multiply by the thread count.

## One `Runtime` interface

All decision logic sees only a clock, timers, random numbers and message connections. The whole cluster ran in
the simulator, and passed every one-machine scenario there, before the first real socket carried a frame.

One mistake: all modules shared one namespace, and several types got the same name in different modules
(`Attempt`, `FaceCache`, `Selection`). The linker merged their inline functions silently. Each server module now has its own namespace.
