# Timing workers from a relay that stalls

This is the design of release 0.2.0. [relay-owned-health.md](relay-owned-health.md) replaced it.

## Problem

In two benchmark runs with heavy steal time, a slow worker still received frames after 4.6 and 8.2 s. P3 allows 2 s.

`bench/measure_stalls.py` reproduces it with 4 relays, 24 workers and 280 streams. Nodes are paused repeatedly for 9 s, and
for the last 8 s two workers take 400 ms. A case such as `relays_60_2` pauses all relays for 30 to 90 ms and lets them run
for 2 ms. `partial` also pauses 8 workers with them, and `host` 22. Times run from the start of the fault to the worker's last
frame, so they include up to 0.8 s before its first canary; about 8 s means never.

## Causes

1. **A late timer extended every timeout by all the time since its last run.** If it was late every time, no timeout came
   closer. Attempts did not become overdue either, so the slow worker kept its traffic, stayed full and refused canaries.
2. **The 400 ms answer then counted as a pass.** That reset the controllers' count of consecutive timeouts, ended the local
   block and readmitted a quarantined worker. We had not suspected this one.

The extension cannot simply go: when a host stalls, its workers stall with the relay, and all would time out together.

## Options

Other workers' answers show whether the pool ran. We count workers, not attempts, because slow workers accumulate attempts.
The variants count part of a stall if most workers answered. Simulator, 5 or 6 seeds: the worst time in seconds with slow
workers, and the mean number of false quarantines without.

| Evidence; share of the canary timeout for one stall | `relays_100_5` | `host_60_2` | False: `host_100_5` | False: `partial_100_5` |
| --- | --- | --- | --- | --- |
| Answers that were waiting when the relay resumed; 1/2 | 1.6 | 7.6 | 0 | Not run |
| The same, or any since the timer's last run; 1/2 for both | 1.6 | 1.1 | 20 | Not run |
| The same; 1/2 and 1/4 | 1.6 | 2.1 | 0 | Not run |
| The same; 1/2 and 1/3 | 1.6 | 0.8 | 0 | 0.6 |
| **Any answer since the timer's last run; 1/3** | 2.5 | 1.1 | 0 | 0 |

The first row was my design, and it missed the case that had been observed: on a stalled host the workers answer just after
the relay has resumed, not before. With a share of 1/2, two stalls time out, and a healthy worker that is paused with the relay
needs two if the canary queues. A third is the largest share that survives both. The last row is slower in one column, but has
one rule and no false quarantine.

I did not build two alternatives. Timing a canary by the other workers' latest round trip fails after one long stall, when new
frames return within 13 ms and the canary still needs the rest of its service time. A limit on the total extension would
quarantine the whole pool on a host that keeps stalling.

## Result

Simulator, median and worst of 5 seeds, in seconds. The middle columns are the variants `late_canaries_pass` and
`no_counted_stall` of that release's `bench/ablation/variants.toml`. They were built with the rejected hedge schedule of
[late-attempts.md](late-attempts.md#a-second-look-at-slow-services), which hardly differs at this service time.

| Case | Blank frames | Before | Stalls count, late answers pass | Only: late answers are no pass | Final |
| --- | --- | --- | --- | --- | --- |
| `relays_30_2` | 0.05% | 6.6, 7.3 | 0.2, 0.2 | 0.8, 0.8 | 0.2, 0.2 |
| `relays_60_2` | 5% | 8.0, 8.0 | 0.7, 0.7 | 7.7, 8.0 | 0.5, 1.0 |
| `relays_200_200` | 41% | 1.1, 2.4 | 1.1, 1.8 | 1.1, 2.4 | 0.9, 1.6 |
| `relays_100_5` | 45% | 7.9, 8.0 | 3.0, 6.6 | 7.9, 8.0 | 2.1, 2.6 |
| `relays_150_10` | 64% | 7.9, 8.0 | 7.9, 8.0 | 7.9, 8.0 | 2.5, 6.7 |
| `host_30_2` | 34% | 7.8, 7.9 | 0.7, 1.1 | 2.6, 4.1 | 0.7, 0.8 |
| `host_60_2` | 61% | 2.8, 7.7 | 0.8, 1.4 | 2.5, 7.6 | 0.8, 1.1 |
| `host_100_5` | 70% | 7.9, 8.0 | 2.1, 7.9 | 7.9, 8.0 | 1.5, 6.5 |

The variant in which only late answers change still counts the timer's own period, which the old code did not. None of the 105 runs without a
slow worker had a quarantine.

A real cluster on 8 cores, with SIGSTOP and SIGCONT, three runs each:

| Case | Before | After |
| --- | --- | --- |
| `relays_60_15_slow`, seconds | 7.8 / 7.9 / 7.8 | 0.7 / 0.6 / 0.8 |
| `host_60_15_slow` | 8.1 / 8.0 / 7.9 | 0.8 / 1.1 / 0.9 |
| `relays_100_5_slow` | 4.8 / 7.3 / 5.0 | 1.5 / 1.2 / 2.5 |
| Quarantines in `partial_60_15`, `host_200_200` and `relays_60_15` | 0 | 0 |
| Blank frames in `relays_60_15`, alternating runs | 5.0 / 9.0 / 5.2% | 5.1 / 6.6 / 5.0% |

The first series had more blanks after the change (7.1% against 5.8% in `relays_60_15_slow`), and I suspected that attempts now
became overdue too early. It was the machine: alternating runs gave 5.2, 5.8 and 21% with the old rule for attempts, and 5.1, 6.2
and 6.2% with the new one, which also stops the traffic sooner (0.5 to 0.7 s against 0.8 to 1.1).

**My first version quarantined healthy workers**, which no simulation could show. `test_relay_overload.py` starves a relay that
carries 0.5 MB frames, and failed 16 of 50 runs, against 0 of 50 before. A relay reads at most 256 KiB from a connection in one
iteration, so a canary's answer waited behind large results while other workers seemed to answer promptly. A stall now does not
count against a worker whose result is partly read, and the test then passed 72 of 72 runs, and 60 of 60 with that rule for attempts too. I should have run the cluster tests that
starve a relay before I committed; my own cases had small frames.

**What remains.** With stalls of 100 ms or more, three stalls are about as long as the slow answer, which is then late and no
evidence. A relay also has no evidence if most of its workers are slow, or if it sends too little to have several requests
outstanding. Only the timer's period of 10 ms then counts for each stall.

## One detector

The frame tick, the maintenance timer and the canary latency each had a test for a stall: 5 ms above the usual lag, 10 ms, and
10 ms. `StallDetector` has the first rule, which is the one that tolerates a busy loop's batches. For the maintenance timer it
means 5 to 13 ms, depending on the load. There is one instance for each of the two timers, since the tick stops while no frame is
in flight. The simulated scenarios gave the same figures before and after, to the last digit.
