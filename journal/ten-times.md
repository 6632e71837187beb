# Ten times the target

Ten times the target is 400,000 streams, 2,000 relays, 30,000 workers and 10 million creators. This entry predates worker subsets and relay-owned health;
[simulated-cpu.md](simulated-cpu.md#ten-times-the-target) has a later run at that size. Figures are
simulated or calculated unless they say otherwise. The largest simulation was twice the target.

## The frame path does not grow

`privacy-relay-simulate scenarios/extra/full_scale_short.toml --frame-bytes 600 --scale F`, one run each: 2% gray
and 8% slow workers, and one relay crash. Message rates are per node, over the 10 s after the warm-up.

| Scale | 0.05 | 0.2 | 0.5 | 1 |
| --- | --- | --- | --- | --- |
| Relays / workers | 10 / 150 | 40 / 600 | 100 / 1,500 | 200 / 3,000 |
| Blank ppm | 0 | 1.7 | 1.7 | 2.1 |
| p99 delay, ms | 27.9 | 28.7 | 29.1 | 29.3 |
| Dispatches per frame | 1.0016 | 1.0015 | 1.0015 | 1.0015 |
| Quarantine, ms | 184 | 241 | 242 | 248 |
| Relay: messages/s to workers | 6,175 | 6,150 | 6,153 | 6,152 |
| Relay: messages/s to controllers | 137 | 115 | 114 | 107 |
| Relay: most connections | 278 | 716 | 1,405 | 1,946 |
| Worker: most connections | 13 | 43 | 98 | 154 |
| **Controller: messages/s received** | 1,060 | 3,930 | 9,790 | 19,150 |
| **Controller: messages/s sent to relays** | 410 | 1,420 | 3,490 | 6,860 |
| **Controller: most connections** | 166 | 649 | 1,615 | 3,225 |

A relay's connections level off: 2,219 at scale 2 (with 1 frame/s), against a bound of six workers for each of
its 400 primary and standby streams plus its clients. Only the controller's rows keep growing.

## The control plane

`scenarios/extra/full_scale_membership.toml` has the nodes and faults with almost no streams. `--profile` gives the
CPU time of callbacks, without system calls or TLS, on a busy machine whose cache all simulated nodes share.

| | Scale 1 | Scale 2 | Extrapolated to 10 |
| --- | --- | --- | --- |
| Controller, steady CPU | 0.11 cores | 0.29 cores | 1.1 to 1.5 cores |
| Controller, longest callback when a relay joins or leaves, first version | 18 ms | 68 ms | 1.7 s |
| The same, reselecting only the affected workers | 4 ms or less | 8 ms or less | 40 ms |
| Controller, CPU while all nodes start together | 0.6 s | 1.5 s | 12 s or more |
| Relay, extra CPU when 10% of the workers are quarantined | 12 ms | 20 ms | 100 ms |
| Relay, memory for the worker list (630 bytes per worker) | 1.9 MB | 3.8 MB | 19 MB |

**The first limit that I found was quadratic, and is removed.** Whenever one relay joined or left, each controller
selected the probers of every worker from every relay again. All three controllers do that at the same moment, so
at about 6.5 times the target the stall would pass the 750 ms after which relays hand over their streams, and at
9.5 times the 1.5 s after which every frame is black. Message counts did not show it, and neither did the blank
rate, because callbacks take no simulated time. That is why `--profile` exists. I had expected the first limit in
the relay's connections or in the store.

**The first limit now is the controller's one thread, at four times the target or less.** At the target it handles
26,000 messages/s, 12,000 of them worker heartbeats. Assuming 5 µs per message for the system call and TLS, that
is 0.13 cores on top of the 0.11 to 0.15 measured. Ten times that is 2.5 to 2.8 cores. More controllers do not
help, because each one hears from every node. Its 32,000 connections would also need a descriptor limit above the
20,000 of the test machine.

That estimate is optimistic. In a first run on real machines with 200 relays and 3,000 workers, an idle controller
used 0.5 cores, twice my figure, and saturated after 300 verdicts, when clients' retries added to its load. At that
cost the limit is twice the target, with no reserve for a burst.

## How to pass it

None of these is built.

1. **Send fewer messages.** A heartbeat only measures capacity; one per second instead of four removes a third of
   all messages, provided that canaries take over the detection of silence. Carrying the lease renewal and the load
   in the health report and its answer removes another tenth. That nearly doubles the limit.
2. **Shard health by worker.** A verdict concerns one worker, so ten groups of three controllers can each judge the
   3,000 workers that hash to them, at today's load from workers. It is still one pool: every relay merges all
   groups, and stops using only the workers of a group whose updates are stale. A relay then holds 30 control
   connections and must report to a group at a lower rate when it has no evidence for it, or the 2,000 relays
   would overload each group in turn. Isolated cells would be simpler, but `topology.md` explains why they fail.
3. **Index the relays for admission.** Choosing a pair scans all relays. An admission costs about 0.25 ms over the
   three controllers at scales 1 and 2, so the 16,000 admissions/s of a tenfold ramp need 4 cores even before the
   scan grows. Sample a few relays instead of scanning, and split admission by creator, with a share of the
   capacity for each leader.
4. **Shard the registry by creator.** 10 million faces of 512 bytes are 5.1 GB before overhead and history, against
   etcd's 8 GiB. The keys already carry a shard number (`registry/0/`).

## The figures of release 0.3.0

```sh
privacy-relay-simulate scenarios/scale/ten_times.toml --share-controller-connections   # 26 minutes and 19 GiB
```

The scenario has ten times the target's nodes, face writes and admissions per second, with 10% of the workers failing and one
relay killed. It has only 10,000 short streams, so it omits what grows with the running streams. One run each:

| | `--scale 0.1` | Unscaled |
| --- | --- | --- |
| Relays, workers | 200, 3,000 | 2,000, 30,000 |
| Busiest controller in the cost model, cores | 0.05 | 0.51 |
| Most worker connections of a relay | 41 | 41 |
| Quarantine, ms | 554 | 714 |

**The controller's figure is a lower bound.** With the target's 40,000 streams, a real controller on the hosts of [scale.md](../docs/results/scale.md)
uses about six times the left figure. The run shows that the cost grows linearly, not that one such core carries ten times the target.
