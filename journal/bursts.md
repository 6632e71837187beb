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

## On real processes

A copy of `crowd_bursts.toml` with 30% of the nodes and streams had 0 blanks per million, against 24 for 0.2.0 (one run each). At full
size, 16 busy cores could not carry the burst: 38 and 64 thousand per million were late, mostly in the generator and the viewers.
