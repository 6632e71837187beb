# Bursts that the pool has time for

## The problem

Workers started a burst attempt only while no other attempt was queued. That isolates other streams
([dispatch.md](dispatch.md)), but it gives a burst only the idle slots. In `crowd_bursts.toml`, 5,400 frames take 61 ms of the
whole pool and 110 ms of its idle slots, which with a service time is the whole deadline. Meanwhile the other frames finished with
125 ms to spare.

## Options

Blank frames per million in the simulator, one run each: `crowd_bursts.toml` for 21 s with other values of `stall_ms`. The last
column counts the streams with a blank in `bench/ablation/long_bursts.toml`, where 200 streams send far more than the pool can take.

| Order at the worker | 600 ms | 800 ms | 1,000 ms | Streams with a blank |
| --- | --- | --- | --- | --- |
| Bursts last | 9.9 | 2,049 | 6,714 | 200 |
| One deadline order | | 0 | 118 | About 2,000 in an earlier run |
| Deadline order, with 35 ms added for bursts | 0 | 22 | 680 | 2,116 |
| The same with 50 ms | | | | 2,081 |
| The same with 70 ms | | 148 | 2,477 | |
| A burst that has waited 35 ms overtakes attempts that have waited under 20 ms | | 606 | | 200 |
| The same under 35 ms; under 50 ms; under 70 ms | | 254; 195; 57 | | 200 each |
| The same, while the other attempt has half of the deadline left (chosen) | 0 | 108 | 2,215 | 200 |

I expected an offset in the deadline order to bound the delay of other frames, since a burst attempt expires. The bound holds,
but nearly every stream lost a frame: a worker counts the burst ahead of a new attempt and refuses it. Deciding when a slot
becomes free leaves that estimate alone, and the bound no longer depends on the size of the burst.

The price of isolation is the gap to the second row. At 1,000 ms the burst needs 102 ms of the whole pool.

The chosen rule differs from the 70 ms row only for attempts that arrive late, such as hedges, which never yield. The difference
between 57 and 108 is 26 frames.

## The order at the worker on real processes

A copy of `crowd_bursts.toml` with 30% of the nodes and streams had 0 blanks per million, against 24 for 0.2.0 (one run each). At full
size, 16 busy cores could not carry the burst: 38 and 64 thousand per million were late, mostly in the generator and the viewers.

## Holding a burst at the relay

Release 0.3.0 missed the 200 ms blank run of `crowd_bursts.toml` in every real run. Output is in order, so one frame that takes
140 ms makes the rest of its burst late too.

A trace of every attempt showed the cause. A relay sent its whole burst within 2 ms, evenly over its 30 workers, before any load
report could show what the other relays sent. But 27 workers belonged to one subset, 96 to two and 27 to three. With 800 ms stalls
in the simulator their burst frames took 49, 63 and 81 ms at the median, and 104, 125 and 139 ms at p99. Hedges could not correct
that: each relay had spent its tokens on a third of the burst, and the slowest frames had none.

Simulator, with 600-byte frames and a burst every 3 s for 15.5 s; one run each unless three values are shown. A *window* is the number of
burst attempts that a relay may have outstanding for each slot of a worker. *Free slot* means that a burst is hedged only to a worker
that has one. Rows with a window also promote by the frame's age and serve streams round-robin, unless they say otherwise.

| Option | p99.9 with 600 ms stalls, ms | Blanks per million with 800 ms | Longest blank run with 800 ms, ms |
| --- | --- | --- | --- |
| Before | 112 | 899 | 133 |
| Free slot alone | 119 | 1,517 | 167 |
| Free slot, no promotion delay | 118 | 1,880 | 200 |
| Free slot, window of 0.5; 1; 1.5; 2 | 104; 99; 110; 117 | 1,795; 220; 78; 354 | 133; 167; 100; 100 |
| Free slot, limit of 2 on the estimated load instead of a window | 98 | 613 | 200 |
| Free slot, window of 1, streams in order of arrival | 103 | 444 | 533 |
| Free slot, window of 1, no promotion delay | 102 | 2,252 | 400 |
| Free slot, window of 1, no estimate of other relays' bursts | 99 | 318 | 167 |
| The same, and a burst's wait counts as the pool's backlog | 99 / 100 / 103 | 7 / 2 / 17 | 33 |
| **The same without free slot (chosen)** | 100 / 101 / 101 | 12 / 12 / 22 | 33 |

- The window alone was worse than none: 3,389 blanks per million against 308, with a burst every 6 s. A frame that waits at the relay
  never waits 35 ms at a worker, so it was never promoted. Promotion by age gave 1,362, and round-robin 913.
- Attempts that yield to a burst return no result, so the relay saw no backlog. They became overdue and blocked their workers, and
  the remaining workers got all frames. That also broke isolation. In six seeds of `long_bursts.toml`, 19, 11, 0, 1, 16 and 3 streams
  without a burst had lost a frame before these changes. With the burst's wait as a backlog, none did. Counting only the wait at the worker did not help.
- That wait is limited to a third of the deadline, so that one stream's burst cannot postpone other hedges past their deadline.
- I expected free slot to be needed. With the backlog rule it gains almost nothing, and when 5% of the workers stall as a burst
  begins it costs 76 / 68 / 110 blanks per million, against 2 / 0 / 0 without it and 193 / 247 / 259 before.
- With 1,000 ms stalls the burst exceeds what isolation leaves: 6,418 / 7,136 / 8,059 blanks per million, against 7,836 / 7,614 / 8,105.
  The longest run falls from 667 to 933 ms to 300 to 367.

Real processes on 32 cores with at most 0.5% steal, alternating with 0.3.0. The new runs also have [twice the load threads](load-threads.md).

| Stall | Version | Blanks per million | Longest blank run, ms | p99.9 delay, ms |
| --- | --- | --- | --- | --- |
| 600 ms | 0.3.0 | 111 / 79 / 125 | 467 / 467 / 467 | 138 / 138 / 137 |
| 600 ms | Chosen | 0 / 0 / 0 | 0 / 0 / 0 | 110 / 111 / 109 |
| 300 ms | Chosen | 0 / 0 / 0 | 0 / 0 / 0 | 70 / 69 / 69 |
| 800 ms | Chosen | 348 / 341 / 503 | 333 / 567 / 567 | 139 / 138 / 139 |

An earlier series with free slot, the old load threads and no backlog rule had 3.4 / 0.9 / 0 blanks per million at 600 ms.

`crowd_bursts_large.toml` (800 ms) still misses its limits, although 0.3.0 had 3,409 per million. Most of its blanks are missed deadlines. In a simulated
trace of the window, 477 of 605 were on the relay with the most burst frames for its share of the workers; the real runs were not traced.
