# The worker: threads and reported capacity

Capacity has since been [measured from results](capacity-from-results.md) instead of heartbeats.

## The problem

3,000 workers must be cheap when idle, a plugin can take milliseconds of CPU for each frame, and admission trusts the
capacity that heartbeats imply: slots divided by the service time.

## Threads

| Option | Worker CPU per dispatch at 400 a second | Use |
| --- | --- | --- |
| On the event loop | 111 µs (stand-in, 1 to 3 µs of it the transform) | The built-in transform |
| One thread for each slot | 167 to 172 µs (opaque example, 10 to 20 µs of it the transform) | Every plugin |

The hand-over to a thread and back costs about 45 µs, far more than the stand-in. A plugin on the event loop would delay
refusals, cancellations and heartbeats, and use one core. In a profile of stand-in workers at low load, 48% of the time
was the kernel, 25% OpenSSL and 8% this program, so there was nothing to gain in the scheduler. An idle worker has
2 threads and 3.7 MB of proportional memory, and wakes 10 times a second.

## Capacity

Slot time alone is wrong when CPU is the limit. With no synthetic time, eight slots and a 1 µs transform imply millions of
frames a second, while one event loop serves some thousands. A plugin that takes 5 ms on one core looks like 1,600 frames
a second until it is loaded. So a frame is charged at least the slot count times its serial CPU time: that of the event
loop, plus that of the other threads divided by the usable cores.

At low load, a TLS handshake or a scrape would dominate the CPU time of an interval. Intervals with a new connection are
skipped, and the minimum of the last eight counts.

Measured with four workers, each on one core, and a plugin that burns 5 ms (800 frames a second in total): the controller
reported 789 from canaries alone and 803 under load. The usable cores come from the affinity mask; a cgroup CPU quota is
not read, and shows only once slot times grow.

## Refusals

An estimate that is too high refuses everything and then gets no sample to correct it. So an idle worker accepts every
attempt, and a sample is capped at twice the normal time, which keeps one pause of the process out of the estimate.
Queued attempts whose deadline has passed do not count as a wait; otherwise a stalled worker would refuse canaries for
ever, and a refusal accuses nobody.

## Mistakes

- The worker kept references to its counters but not their registry. A test that passed a temporary `Metrics` corrupted
  the heap. I first blamed a class name that another module also used, which was real but not the cause.
- With an estimate of zero, an attempt with no remaining time passed the `<=` test on arrival. A test of the thread pool
  found it by hanging.

## CPU at 400 frames a second

45 workers, 3 relays and 18,000 frames/s of 12,500 bytes on a busy machine, alternating, in µs per frame:

| `bare_workers` | With patches, and libssl's record layer | 0.2.0 |
| --- | --- | --- |
| 82, 79, 72 | 114, 111, 118 | 98, 109, 109 |

The goal was 10% above the first column, and this is 40 to 65% above it. That `bare_workers` called the cipher directly, without TLS.
With whole results and the hand-written record layer, this scheduler took 85 against 97 for 0.2.0, in one pair of runs.
In a profile, OpenSSL is 22% of the worker, the kernel 41%, and this program 15%, spread flat over cache misses:
no function of `src/worker` has more than 1.1%. A worker woke 1.5 times for each frame, and 1.2 times once it read its input when a
result was due.

## Fault injection as a decorator

The scheduler had a fault mode in every slot and five branches on it. It now starts jobs on a `JobRunner`, and `FaultInjector` wraps the
real one. `slow` therefore ends at the later of its delay and the normal service time, where it used to replace the latter.
