# Admission ignored descriptor limits and CPU quotas

Both were **found by** an independent model test of field conditions. Neither limit shows in a measurement at low load, so the nodes must read and report them.

## Descriptors

With 1,024 descriptors a relay keeps 512 client connections. 600 streams were admitted, 70 of them were evicted at every attempt, and `status` said healthy.

Relays now report that limit and their connections. A stream reserves two on each of its relays: its publisher and its first subscriber. Further viewers count as they are reported, and a
sixteenth stays free for clients that have not connected yet. The same run now opens 240 streams and refuses 360, with no eviction, and the refusal names the limit.

- Reserving one connection would admit 480, but then no stream could be watched at the limit.
- The limit is not a part of `get_utilization()`. A standby holds its connections all the time, and a hand-over adds none, so it must not block moves.
- Each event loop took half of the process's descriptors, so three loops could run out. They now share that half.

A client that shares one connection among its streams needs fewer than are reserved. At the packaged limit that starts to matter at 3,840 streams on an event loop.

## CPU quota

Workers with two slots and a quota of one core were admitted as two cores, and 1 to 20% of the frames were black. A video worker now reads the lowest quota of its cgroup and that group's
ancestors every second, and uses only as many slots as that has whole cores. In the same run, all 3,102 frames of 13 streams were verified and the groups were never throttled.

| Way to apply a change | Why not |
| --- | --- |
| Read it at the start only | A container can be resized while it runs. |
| Drain, and return as a new incarnation | A change of all containers at once would blank every stream, and no relay would learn of the workers without a controller. |
| Report longer slot times | Hedges and timeouts would take them for real delay. |
| **The heartbeat carries the slot count** | Chosen. The controllers republish the worker's entry, and relays update their meters. |

**Tests.** `ConnectionLimit`, `CpuQuotaTest`, `SlotLimit` in the simulator, and on real processes `test_descriptor_limit_of_the_relays_limits_admission` and `test_cpu_quota.py`.

**Below one core,** the worker holds its slot for a job's time divided by the quota. Relays then measure the right rate without a new field, and the delay is real, unlike the reported slot times above.
With half a core for each of two workers, in two alternating pairs of runs, the earlier code admitted 10 streams and blanked 3.6% and 11% of their frames. Now it admits 6 and 4, blanks none, and is never throttled.

**Left to do.** The fraction above a whole core is unused. Only cgroup v1 was run for real; v2 is tested on its files.
A relay's quota is left to its overload control.
