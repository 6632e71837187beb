# The scenarios with hedging, one shedder and the stream record

The three changes were built side by side, so each was measured without the final form of the others. These runs are of 004d509, which has all three:
one run each, in this order, on a 32-core AMD EPYC virtual machine that ran nothing else. No run had a wrong frame. A miss is bold.

*Wait* is how long the machine's cores waited for its host's, summed over the three scenarios of a group, which took 130 to 200 s together.

| Scenario | Blanks per million | p99 delay, ms | Shed streams | p99 generator lag, ms | Wait, s |
| --- | --- | --- | --- | --- | --- |
| `peak` | **450,236** | **228** | 1,331 | 52 | 933 |
| `witness` | **323,257** | **225** | 729 | 57 | |
| `corruption` | **321,949** | **183** | 1,233 | 36 | |
| `relay_crash` | **192,767** | **208** | 1,204 | 41 | 250 |
| `registry` | 6 | 46 | 0 | 6.8 | |
| `controller_outage` | 0 | 38 | 0 | 1.2 | |
| `gray_relays` | 1 | 36 | 0 | 0.6 | 77 |
| `relay_silent` | 0 | 39 | 0 | 1.7 | |
| `throttled_relay` | 1 | 37 | 0 | 1.1 | |
| `noisy_hosts`, 1.055 dispatches per frame | 29 | 94 | 0 | 0.4 | 9 |
| `capacity_loss` | 115,439 | 60 | 1,034 | 0.7 | |
| `full_pool`, 2,498 admitted | 0 | 42 | 0 | 2.7 | |
| `store_outage` | 0 | 37 | 0 | 0.5 | 5 |
| `controller_slow` | 0 | 37 | 0 | 0.4 | |
| `subset_loss` | 98 | 36 | 38 | 0.9 | |
| `crowd_bursts` | 0 | 80 | 0 | 1.8 | 1 |
| `witness_correlated` | 181,290 | 142 | 574 | 0.4 | |
| `bursts` | 4 | 40 | 0 | 1.0 | |

The four misses are the four runs in which the host took the cores away: a fifth of all core time in the first group. That is a condition to survive, and 45% of
blank frames is far more than a fifth. These runs do not say whether 02fe6bb would have done better at that moment.

## The four misses, beside 02fe6bb

To separate a regression from the host, both commits then ran alternately on a fresh machine of the same kind. Its cores waited 1 to 80 s in each 85 s.
All twelve runs passed, without a blank frame or a shed stream.

| | p99 delay, ms: 02fe6bb | 004d509 | Relay µs per frame: 02fe6bb | 004d509 |
| --- | --- | --- | --- | --- |
| `peak` | 37.6 / 38.4 / 37.4 | 38.4 / 37.6 / 37.4 | 101 / 109 / 97 | 114 / 107 / 104 |
| `witness` | 40.7 | 41.7 | 176 | 203 |
| `corruption` | 38.1 | 36.9 | 106 | 98 |
| `relay_crash` | 37.9 | 37.4 | 99 | 96 |

So nothing regressed on a quiet host. A relay may cost about 6% more, but the ranges overlap.

**Left to do.** The starved case was not reproduced, so it remains a miss. Run `peak` for both commits with a fifth of the core time taken away, and find out
whether the new shedder cuts more than the shortage requires.
