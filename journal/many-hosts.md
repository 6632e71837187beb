# Hedging and the storm on many hosts

## The questions

1. On one machine, hedging hides a relay that stalls. Does it hide a relay whose *link* has delay, loss or a cap? Loopback has no such link.
   `gray_links.toml`, on its 64 hosts of 4 cores.
2. On one machine, the load generator and 100 relays take the cores that the controllers need. With controllers on hosts of their own, are
   8,000 starts a second admitted? `reconnect_storm.toml`, on the same hosts.
3. With 02fe6bb, 93% of the blanks at evening peak were on streams that had been moved ([time-budget.md](time-budget.md)). What remains
   without those moves, and how much of it falls into stalls of the clients' own hosts? `full_scale.toml`, which needs 252 hosts of 6 cores.

## The answers

1. Only partly: 1,039 blanks per million, of which three noisy client hosts had 86%. [hedging-under-steal.md](hedging-under-steal.md) has the trace.
2. No: about 5,200 a second. [reconnect-storm.md](reconnect-storm.md) has every run.
3. **On hosts this noisy, nothing was gained.** The moves are fewer, but they still make the tail.

## Evening peak

Three runs in this order on the same 252 hosts, with `record_host.py` and `summarize.py`. The first was so much worse than 02fe6bb's 25,767 on other hosts that I ran 02fe6bb next, instead of a third run of the new build.
None had a wrong, missing, duplicated, reordered or stale frame, or a lost write. In the first, 298 frames arrived over 5 s after their stream's end.

| | Limit | 6eed749 | 02fe6bb | 6eed749 |
| --- | --- | --- | --- | --- |
| Blanks per million | 25 | 91,263 | 79,027 | 79,445 |
| Of those, while a timer of the client's host was over 100 ms late | | 7,703 | 6,201 | 4,804 |
| Late at the viewer; past the deadline; expired; shed, % of the blanks | | 44; 24; 19; 9 | 60; 18; 7; 13 | 45; 33; 6; 13 |
| Frame delay: p50; p99, ms | p99 60 | 42; 1,581 | 40; 754 | 43; 725 |
| Admitted; refused streams | 40,000; 0 | 40,000; 1,574 | 37,784; 3,049 | 40,000; 1,572 |
| Admission: p50; p99, ms | | 201; 3,654 | 2,130; 9,241 | 173; 618 |
| Face write: p50; p99, ms | | 56; 848 | 72; 803 | 86; 754 |
| Moved; shed streams | | 5,359; 21,061 | 8,670; 6,883 | 4,554; 5,611 |
| Cores of the relays; workers; load generator | | 103; 106; 109 | 107; 131; 105 | 105; 108; 110 |
| Blanks per million of the median host | | 5,415 | 1,072 | 2,496 |
| **The best 90% of the 200 relay hosts; the worst 10%** | | | | |
| Blanks per million | | 22,504; 710,427 | 23,116; 591,264 | 23,271; 584,196 |
| Computing in user space, % | | 12.8; 10.8 | 15.5; 12.0 | 12.9; 11.1 |
| The same processes in the kernel, % | | 11.0; 8.7 | 9.9; 7.8 | 11.0; 9.9 |
| Other processes, mostly the tunnel, % | | 22.7; 14.6 | 22.7; 15.3 | 23.2; 14.9 |
| Steal, % | | 15.6; 45.2 | 14.6; 41.9 | 15.5; 41.8 |
| Idle, % | | 37.7; 20.8 | 37.2; 24.7 | 37.3; 23.0 |
| Frames whose relay is on another host than their clients, % | 0.25 | 0.3; 72 | 3.9; 75 | 0.7; 52 |

A tenth of the hosts has about three quarters of the blanks. They lose over 40% of their time to steal, and half or more of their frames go to a relay on another host. A late frame spends 390 to 620 ms between its
clients and that relay, and 50 ms in the relay and the worker. So, as in [time-budget.md](time-budget.md), a starved host's streams leave its relay, and then cross its starved link twice. I have not separated how much of
that is the move and how much the host, which needs a run without moves.

## Left to do

1. Find which rule still moves streams off a zone's only relay, and run the same hosts without it.
2. Find why 5,600 to 21,000 streams are shed while the workers are 73% busy, and why about 1,200 healthy workers are quarantined.
3. Repeat on quiet hosts. The limit of 25 per million has been tested on none since release 0.3.0.
