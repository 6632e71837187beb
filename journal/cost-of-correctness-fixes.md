# What the fixes after c7dc7ce cost in the scenarios

The fixes add a synced marker to each write, a ledger of streams, audit events and further canaries. None may work by blanking healthy streams.

`privacy-relay bench scenarios/NAME.toml`, unchanged, on one 32-core AMD EPYC virtual machine. c7dc7ce and 9640677 ran alternately, three times each. No run had a wrong frame.

| Scenario | Commit | Blanks per million | p99 delay, ms | Relay CPU, µs per frame | Write p50, ms |
| --- | --- | --- | --- | --- | --- |
| `smoke` | c7dc7ce | 0, 0, 0 | 28.2, 27.4, 27.8 | 345, 312, 247 | 6.8, 6.3, 5.9 |
| | 9640677 | 0, 0, 0 | 27.4, 27.5, 28.3 | 278, 295, 280 | 6.3, 6.4, 6.2 |
| `corruption` | c7dc7ce | 191,645, 0, 0 | 216, 36.6, 36.6 | 99, 92, 89 | 34.3, 11.5, 11.2 |
| | 9640677 | 0, 0, 0 | 37.1, 37.1, 36.9 | 96, 99, 93 | 11.9, 12.3, 11.5 |
| `registry` | c7dc7ce | 71,745, 0, 0 | 254, 36.4, 36.1 | 99, 89, 89 | 14.0, 10.9, 10.7 |
| | 9640677 | 0, 0, 0 | 36.6, 36.4, 36.1 | 96, 88, 88 | 12.4, 11.7, 11.5 |
| `witness` | c7dc7ce | 0, 0, 0 | 40.4, 40.7, 40.4 | 159, 163, 160 | 10.6, 10.4, 10.2 |
| | 9640677 | 0, 0, 0 | 40.7, 40.4, 40.2 | 164, 155, 153 | 11.3, 10.6, 10.7 |

The two failed runs of c7dc7ce had 35% and 15% steal time, and no run of 9640677 had over 1.1%, so they show no improvement. The only visible cost is 0.3 to 0.8 ms in
the median write. These scenarios use the stand-in transform. The large costs are elsewhere: [`strangers`](bugs/rotated-faces-exposed.md), and [`witness` on quiet relays](bugs/witness-onset-leak.md).

`witness.toml --transform opaque` does not fit 24 cores of a shared host, with either commit. In three alternating runs, c7dc7ce had 392,000, 373,000 and 152,000 blanks per million,
and 3b3e966 had 361,000, 296,000 and 99,000, after one run with 497,000 beside a build. None had a wrong frame. That says nothing about the cost on a host that can carry it.

## Fan-out limits and the capacity of each worker

0ef6d18 and b560111 ran alternately, three times each, on a 32-core AMD EPYC. `corruption`, `witness` and `admission` had 20 cores, and the others ran beside them on 12.

| Scenario | Commit | Runs passed | Blanks per million | p99 delay, ms | Relay CPU for each frame, µs |
| --- | --- | --- | --- | --- | --- |
| `smoke` | 0ef6d18 | 3 | 0; 0; 0 | 29; 28; 29 | 330; 322; 333 |
| | b560111 | 3 | 0; 0; 0 | 28; 29; 28 | 320; 341; 325 |
| `popular_stream` | 0ef6d18 | 1 | 0; 10,720; 8,027 | 38; 203; 58 | 139; 138; 136 |
| | b560111 | 2 | 4,612; 0; 0 | 45; 41; 37 | 144; 137; 127 |
| `corruption` | 0ef6d18 | 0 | 36; 30,815; 33,783 | 52; 191; 186 | 97; 96; 97 |
| | b560111 | 1 | 32,208; 3,379; 0 | 195; 92; 42 | 96; 98; 94 |
| `witness` | 0ef6d18 | 3 | 0; 0; 0 | 47; 43; 47 | 184; 175; 187 |
| | b560111 | 2 | 0; 0; 4 | 48; 45; 55 | 183; 181; 191 |
| `admission` | 0ef6d18 | 3 | 0; 0; 0 | 39; 38; 38 | 116; 111; 100 |
| | b560111 | 3 | 0; 0; 0 | 38; 38; 38 | 105; 103; 108 |

Relay CPU time and dispatches did not change measurably. `admission` admitted 1,126, 1,140 and 1,127 streams before, and 1,137, 1,137 and 1,123 after.
In the failed runs of `corruption` the load generator lagged by 8 to 37 ms, so 20 cores were too few. The misses of `popular_stream` and `witness` are not traced.
None of these scenarios uses a transform without a checker, whose dispatches now have twice the tiles.

`reconnect_storm.py` admitted 1.22 to 1.31 times the reported room before, and 1.12 to 1.15 after. Its limit is 1.15, so it remains an intermittent expected failure.

Alone on all 32 cores, `popular_stream` passed 3 of 3 runs on 0697e57 and 1 of 3 on 0ef6d18. `corruption` passed 1 of 3 on each, with 0, 31,252 and 397 blanks per million against 0, 2,018 and 0.
The host withheld 78 to 175 core-seconds in the failed runs, and 3 and 18 in the others. The worst run shed 23,909 frames, which is not traced.
