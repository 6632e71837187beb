# Refilling a restarted relay

## Problem

`rolling_restart` drains the busiest of four relays every 5 s. It had no black frame, but missed its p99 of 45 ms on
8 cores, and on an idle Zen 3 it had 7,785 late frames that began at the third and fourth drain. The first guess was the
handshakes of the moves. The report pointed elsewhere: all relays together used 1.5 cores, and the busiest one 0.8.

The leader's counts in the simulator showed why. A restarted relay is nobody's standby, and got streams back at 12 a
second after 3 s. So the next drain moved everything to the relays that were already full:

| Time | Primary streams of each relay, before | After |
| --- | --- | --- |
| After the first drain | 201, 200, 199 | 201, 200, 199 |
| After the second | 9, 295, 296 | 116, 240, 244 |
| After the third | 239, 19, 342 | 223, 124, 253 |
| After the fourth | 379, 14, 207 | 246, 231, 123 |

The simulator had passed the scenario, because 379 streams cost it no more than 200.

## Options

| Option | Outcome |
| --- | --- |
| Start at once, and overlap the rounds: 15 streams every 250 ms, each handed over 1 s later | Chosen. |
| A shorter warm-up and 100 streams a second | Not built. With 3,000 workers that is up to 600 handshakes a second on the new relay, and a stream that arrives before its workers are connected is black. |
| Make the idle relay the standby of the busy relays' streams | Not built. With 200 relays each one would choose the same idle relay, so it needs a second balancing rule. |
| The leader chooses new targets when a drain starts | Not built. It would be exact, but puts the leader and a handshake into every drain, and does nothing for a crash. |

The 3 s delay was meant to protect streams from a relay that fails again. The warm-up still covers its first second, and
a crash now costs a moved stream [less than one frame](standby-connection.md).

The imbalance is certain, but not that it caused those late frames: the same machine had such episodes in scenarios
without a drain, and passed this one with the standby connection alone.

## Gain

The peak fell from 379 to 253 streams on a relay (200 would be even), for 526 hand-overs in the run. On a real cluster
with 8 cores, the busiest relay's busiest second fell from 0.80 to 0.62 cores. The p99 was 57 and 40 ms before (a third run
left no report) and 43, 42 and 48 ms after, with no blank frame. That is within the noise: the host took 2 to 7
core-seconds from each run, and the remaining peaks coincide with the generator's own lag while processes start.
