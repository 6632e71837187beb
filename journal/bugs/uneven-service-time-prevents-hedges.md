# Uneven service times prevent hedges

**Found by** the [promise check with pictures](../promise-check.md#pictures): one worker of four stalled, and a frame was black although the cores were half idle. Its relay sent no hedge.
The bug is **open**, and release c7dc7ce has it too.

**Cause.** A first attempt is not hedged before the 97th percentile of latency, which the relay extrapolates from the median and the p90, so that the budget of 5% suffices. No attempt starts with less than
the median time left. With a median of 35 ms and a p90 of 85 ms the percentile is 130 ms, so no hedge starts. The relay exports neither figure, so for the promise check's frame this cause is inferred.

| Three stalls in 830 frames, on a pool with such times | Black frames | Hedges |
| --- | --- | --- |
| As released, three runs | 2 to 6 | 6 to 13 |
| A hedge at the latest after 80% of (deadline − median), five runs | 0 to 2 | 174 to 201 |

That attempt was undone. It does not remove the black frames, and it costs 22% more dispatches. Video workers have uneven times when they lack CPU time, and more dispatches make that worse.

**Test.** `tests/regressions/workers/uneven_service_time_prevents_hedges.py` is an expected failure.
