# The scenarios that missed their limits

Real processes on 32 cores of an AMD EPYC, with under 1.5% steal unless the table says otherwise. Every run of this investigation is listed, and [those of c780784](#commit-c780784) follow; those of `stalling_hosts` are in
[gray-relays.md](gray-relays.md#a-zone-keeps-its-last-relay). Version A is b328a12 without the earlier redirect, the expired frames, the slot time and the weighted hashing; B is b328a12's changes in full; C adds
[relay-limit-ignores-domains.md](bugs/relay-limit-ignores-domains.md).

| Scenario | Version | Blanks per million | Longest run, ms | p99, ms | Shed streams |
| --- | --- | --- | --- | --- | --- |
| `gray_relay_without_controllers` | A | **3,533 / 4,162** | 100 / 100 | 44 / 58 | 0 |
| | B | 3,261 / 3,172 | 133 / 100 | 41 / 41 | 0 |
| `throttled_relay` | A, A, C, C | 998 / 1,123 / 753 / 1,333 | 500 / 433 / 467 / 600 | 38 | 0 |
| `gray_relays` | C | 1,301 | 267 | 36 | 0 |
| `amplification`; `admission` | B; C | 0; 0 | 0 | 38 | 0 |
| `peak`, with 6.6% steal | A | 0 | 0 | 40 | 0 |
| `peak` on 18 cores | C | **4,394** | **367** | **121** | 0 |
| `corruption` | A | 0 / 0 | 0 | 37 | 0 |
| `corruption` on 18 cores | c7dc7ce | **9,904 / 651** | **800 / 200** | **148 / 69** | 0 |
| | B | **72 / 13** | 67 / 33 | **57** / 44 | 0 |
| `corruption` on 16 cores | C | **67,795** | **3,000** | **208** | 558 |
| `crowd_bursts_large` | A | **629** | **567** | 104 | 0 |
| The same, with subsets of 45 workers | B | **125** | **467** | 104 | 0 |
| With a burst window of 1.5; with both | B | **350; 367** | **600; 667** | 109 | 0 |

## A gray relay without controllers

- **The blank runs of 1.1 s were shedding.** A stall counts as busy time. Each period added 200 ms to the backlog's age and took only 100 ms off, so stalls added up to an overload.
  A sample with idle time and without late frames now resets the age, as in CoDel. Test: `RepeatedStallsWhoseBacklogsClearShedNothing`.
- **The streams left after 1.8 to 2.5 s.** The 750 ms began only when the relay was gray, which takes two or three stalls, and did not count the stalls themselves. They now run
  on the clock, from the first suspicion. The rest of the blanks are on streams whose standby is gray too.

## A machine that is short of CPU time

The run of `corruption` that had shed 23,909 frames left no logs. On 16 cores the scenario shed 21,585, and the first log lines of that run are relays that lack CPU time and halve their
own limit. That rule does not use the capacity estimate. On 18 cores nothing was shed, and the release before that estimate lost more frames than this version. In all these runs the
load generator lagged by 22 to 60 ms, against at most 13 in the passing runs of `peak` and `corruption`. Fewer cores are not the same as steal, and the failed runs of `gray_relays` and `amplification`
under 13% steal did not recur.

## Open

- `throttled_relay` was not changed for. Its blanks are those of the 430 to 600 ms until the streams have left, and one earlier run of three exceeded the limit.
- `crowd_bursts_large` loses frames in each of its five bursts and at no other time. With subsets of 30, a worker serves one to three relays; with 45, missed deadlines fell from 543 to 62. The
  rest finish within the relay's deadline, and are late with the generator's lag of 13 to 18 ms. Output is in order, so one such frame makes a long run. Larger subsets cost every cluster
  connections and canaries, and do not meet the limits, so they were not merged.

## Commit c780784

One series on 32 cores, one scenario at a time. No run was discarded.

| Scenario | Passed | Blank per million | Longest blank run, ms | p99 delay, ms | Steal, % |
| --- | --- | --- | --- | --- | --- |
| `gray_relays` | 3 of 3 | 1,032 / 1,162 / 1,325 | 233 / 267 / 167 | 36 / 36 / 44 | 3.3 / 1.4 / 15.1 |
| `stalling_relays` | 1 of 1 | 1,847 | 467 | 37 | 0.6 |
| `throttled_relay` | **2 of 3** | 1,236 / **1,719** / 676 | 533 / **733** / 400 | 38 / 42 / 39 | 0.2 / 1.8 / 3.6 |
| `noisy_hosts` | 1 of 1 | 39 | 33 | 94 | 0.2 |
| `controller_outage` | 1 of 1 | 0 | 0 | 39 | 5.3 |
| `controller_slow` | 1 of 1 | 0 | 0 | 37 | 1.3 |
| `subset_loss` | 1 of 1 | 102 | 233 | 40 | 4.8 |
| `crowd_bursts` | 1 of 1 | 2 | 67 | 81 | 0.7 |
| `registry` | 1 of 1 | 0 | 0 | 36 | 0.3 |
| `relay_silent` | 1 of 1 | 738 | 200 | 38 | 2.8 |
| `relay_crash` | 1 of 1 | 1 | 33 | 40 | 5.5 |
| `capacity_loss` | 1 of 1 | 140,567 | 10,333 | 41 | 0.8 |
| `bursts` | 1 of 1 | 0 | 0 | 41 | 0.9 |
| `amplification` | 3 of 3 | 0 / 0 / 0 | 0 / 0 / 0 | 40 / 45 / 38 | 4.8 / 7.8 / 0.4 |
| `admission` | 1 of 1 | 0 | 0 | 39 | 0.0 |
| `peak` | **2 of 3** | 0 / **407** / 0 | 0 / **233** / 0 | 37 / **52** / 40 | 0.1 / 7.1 / 4.5 |
| `smoke` | 1 of 1 | 0 | 0 | 28 | 0.0 |
| `corruption` | 1 of 1 | 0 | 0 | 40 | 4.7 |
| `store_outage` | 1 of 1 | 0 | 0 | 39 | 2.8 |
| `witness` | 3 of 3 | 0 / 0 / 0 | 0 / 0 / 0 | 41 / 40 / 40 | 0.1 / 0.1 / 0.0 |
| `witness_correlated` | 1 of 1 | 199,097 | 3,367 | 84 | 0.3 |
| `extra/gray_relay_recovers` | 1 of 1 | 482 | 133 | 35 | 0.1 |
| `extra/gray_relay_flaps` | 1 of 1 | 280 | 200 | 34 | 0.0 |
| `extra/gray_relay_pair` | 1 of 1 | 1,895 | 100 | 38 | 0.0 |
| `extra/gray_relays_beyond_reserve` | **0 of 1** | **90,756** | **4,333** | 179 | 8.1 |
| `extra/gray_relay_without_controllers` | **2 of 3** | 3,304 / **3,844** / 3,368 | 133 / 133 / 133 | 42 / 51 / 42 | 0.7 / 0.2 / 1.7 |
| `extra/uneven_relays` | **0 of 1** | 26 | 33 | **58** | 28.8 |
| `extra/two_subsets` | 1 of 1 | 557 | 640 | 58 | 18.0 |
| `extra/crowd_bursts_small` | 1 of 1 | 0 | 0 | 40 | 3.8 |
| `extra/crowd_bursts_large` | **0 of 3** | **300** / **732** / **1,096** | **400** / **533** / **667** | 104 / 104 / 103 | 0.1 / 0.1 / 0.1 |
| `extra/batched_surge` | 1 of 1 | 0 | 0 | 41 | 0.2 |
| `extra/popular_stream` | **0 of 1** | **3,191** | 567 | 40 | 0.2 |

| Miss | Blanks by cause | Trace |
| --- | --- | --- |
| `peak` | 673 `deadline`, 59 `late`, 1 `no_worker` | All from 23.8 to 24.2 s, with a generator lag of 27 to 42 ms. No ejection or shedding. |
| `throttled_relay` | 2,494 `deadline`, 386 `expired`, 193 `no_worker`, 22 `late` | Nearly all in the 0.8 s from the fault to the ejection. |
| `gray_relay_without_controllers` | 5,028 `deadline`, 80 `expired`, 43 `late`, 39 `no_worker` | The relays were ejected 1.3 and 2.4 s after the fault began. |
| `crowd_bursts_large` | 227 / 661 / 992 `deadline`, 124 / 196 / 290 `late` | Only in the five bursts, with a generator lag of 13 to 22 ms. |
| `gray_relays_beyond_reserve` | 63,643 `shed`, 48,916 `deadline`, 1,335 `late`, 430 `expired`, 29 `no_worker` | A relay logged that it lacked CPU time at 31.3 s. Ejections followed at 32.2 and 33.2 s, and the blanks peaked from 34.2 s. |
| `uneven_relays` | 24 `deadline` | The generator lagged by up to 38 ms. |
| `popular_stream` | 421 `expired`, 29 `deadline`, 4 `late` | They peak from 3.5 to 4.5 s, across the end of the warm-up at 4 s. The generator lagged by up to 45 ms. No ejection or shedding. |

### Cost of the fixes from 786185a to c780784

The commits ran alternately, and every run passed. The first run of 786185a had 1.2% steal, and the others at most 0.1%. The differences in `witness` are within the variation between runs;
`admission` ran only once on each.

| Scenario | Field | 786185a | c780784 |
| --- | --- | --- | --- |
| `witness` | Relay CPU time per frame, µs | 176.1 / 161.0 / 155.8 | 161.5 / 159.4 / 152.3 |
| | p99 delay, ms | 41.2 / 40.4 / 40.4 | 40.7 / 40.4 / 40.2 |
| `admission` | Relay CPU time per frame, µs | 96.2 | 95.3 |
| | p99 delay, ms | 37.6 | 39.2 |
| | Admitted streams | 1,135 | 1,123 |

### Comparison with c7dc7ce

One run of each commit, alternately, without steal. `uneven_relays` was not compared.

| Scenario | Commit | Blanks per million | Longest run, ms | p99, ms | Moved streams | Longest generator lag, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `gray_relays_beyond_reserve` | c7dc7ce | 2,087 | 200 | 40 | 466 | 7 |
| | c780784 | **26,710** | 133 | 172 | 329 | 5 |
| `popular_stream` | c7dc7ce | 0 | 0 | 35 | 0 | 9 |
| | c780784 | 0 | 0 | 36 | 0 | 52 |

- **`gray_relays_beyond_reserve` misses without steal too.** c7dc7ce ejected both gray relays, at 12.9 and 13.2 s, and had no blank after 14 s. c780784 ejected one, at 13.6 s, and
  the other not before the load ended. It kept losing about 1,300 frames a second; 144 streams that never moved had 23,694 of the 33,654 blanks. The scenario expects one relay to stay,
  and c7dc7ce's earlier runs had 8,891 to 12,041 per million. The cause is in [gray-relay-beyond-reserve.md](bugs/gray-relay-beyond-reserve.md).
- **The miss of `popular_stream` did not recur.** The generator's longest lag was 45 and 52 ms on c780784, and 9 ms on c7dc7ce. See [below](#popular_stream).

## A gray relay beyond the reserve

c7dc7ce and 25d8aae ran alternately. [earlier-scenario-results.md](earlier-scenario-results.md#commit-5e090fc) has all runs of the fix, including the other scenarios.

| Commit | Blanks per million | Longest run, ms | Shed streams | Moved streams | Steal, % |
| --- | --- | --- | --- | --- | --- |
| c7dc7ce | 10,207 / 9,308 / 15,898 | 1,100 / 1,167 / 1,100 | 96 / 138 / 153 | 466 / 473 / 486 | 0.2 / 0.0 / 0.0 |
| 25d8aae | 21,602 / 16,787 / 20,957 | 267 / 1,000 / 133 | 0 / 106 / 0 | 386 / 382 / 384 | 0.0 / 0.0 / 0.0 |
| With the fix | 5,017 / 6,107 / 11,741 / 20,702 | 133 / 233 / 167 / 1,800 | 0 / 0 / 0 / 83 | 494 / **502** / 427 / 394 | 0.4 / 2.3 / 5.4 / 11.9 |
| c7dc7ce, simulated, seeds 44 and 1 | 10,005 / 17,643 | 700 / 700 | 159 / 209 | 435 / 435 | |
| 25d8aae, simulated, seeds 44 and 1 | 23,834 / **27,769** | 100 / 100 | 0 | 264 / 237 | |
| With the fix, simulated, seeds 44, 1, 2 and 3 | 11,402 / 9,469 / 11,576 / 11,436 | 100 | 0 | 379 / 398 / 374 / 375 | |

Two more runs of the fix missed, on a host whose next runs had 17 and 27% steal. One had 139,810 blanks per million and 706 moved streams, after healthy relays lacked CPU time from 29.4 s. The other had
about 52,000 missed deadlines, most of them from 30 s; its totals were not kept. The fix loads the healthy relays more than 25d8aae did, and the two were not compared under such steal.
Why the run with 502 moved more streams than the gray relays' usual 466 is not known. It had no ejection.

## Later traces

### throttled_relay

In three runs of 5e090fc the relay was ejected 0.59, 0.59 and 0.70 s after the fault began, and its frames were lost until then. The limit equals 0.45 s of all its frames. Not changed: a faster judgment would
move more streams for shared stalls.

### crowd_bursts_large

In two runs of 5e090fc, the longest leg of each of the 393 and 249 late frames was in the relay and its workers, with a mean of 138 ms. The generator added 5 ms and the clients' connections 10 ms.
So the burst's queue uses up the deadline, as described [above](#open), and the generator's lag is not the main cause.

### popular_stream

The load generator publishes 1 s after an admission even if the stream is not open yet. In both runs of the fix, the longest delay jumped at 2.3 or 2.4 s, to 508 and 1,397 ms, and then fell by 100 ms in each 100 ms,
as it does for frames that wait for one event. The second run still had such frames after the warm-up. The likely cause is the queue of the 500 viewers' 1,000 handshakes.

A copy with 30 streams ran 16 times on each build, alternately, on four cores of a busy machine:

| Build | Runs with a delay over 500 ms | Over 1 s |
| --- | --- | --- |
| c7dc7ce | 3 | 0 |
| 5e090fc | 7 | 4 |
| 5e090fc, starting the oldest accepted handshake first | 4 | 1 |

So c7dc7ce has the delay too. [Starting the newest handshake first](bugs/handshake-livelock.md) may lengthen it, but these counts do not prove that, and that order ends a livelock. Not changed.
