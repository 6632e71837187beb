# The scenarios that missed their limits

Real processes on 32 cores of an AMD EPYC, with under 1.5% steal unless the table says otherwise. Every run of this investigation is listed; those of `stalling_hosts` are in
[gray-relays.md](gray-relays.md#a-zone-keeps-its-last-relay). Version A is b328a12 without the earlier redirect, the expired frames, the slot time and the weighted hashing; B is b328a12's changes in full; C adds
[relay-limit-ignores-domains.md](relay-limit-ignores-domains.md).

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
