# The simulator and what it found

## Problem

The promises must hold under combinations of faults that a test on real processes reaches rarely and cannot
repeat. All decision logic is written against `Runtime`, so it can run unchanged on a seeded clock and network.
`docs/design/simulator.md` describes the result. Seed numbers below belong to the code of their time.

## Decisions

- **Messages, not bytes, with TCP's behavior.** A partition holds messages instead of dropping them, so a healed
  link delivers seconds of stale statuses in a burst. Bugs 6, 8 and 9 need that. A datagram model would
  have produced losses that the product cannot see.
- **A random subset of fault types for each seed,** and correlated groups of targets, so that a rare combination is
  not diluted by the other types.
- **Real frames and the real transform.** Small frames cost little: the profile is flat and bound by cache misses
  (the largest item is the event heap, at 4 to 10%). A run takes about 20 µs per frame with 10 relays and 38 µs with
  200, so I did not build a faster queue. Long runs used `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`; I did not measure
  its gain alone.

## Bugs

| | Found by | Cause | Fix |
| --- | --- | --- | --- |
| 1. **Acknowledged deletion lost** | 3 of the first 450 seeds | A write's retry fingerprint was XXH3 of the request ID, seeded with the expected version. For inputs of up to 8 bytes XXH3 combines the two linearly, so two deletions with counter IDs collided and the second was taken for a retry. | One hash over all fields |
| 2. Live stream dropped | 2 of 1,800 | The publisher moved to a standby that could not reach the leader. The old primary timed out, and the leader ended the stream on both. | A relay with a publisher answers the release with `STREAM_ACTIVE` |
| 3. Last frames missing | 5 of 1,800 | A subscriber that had lost both relays could not locate a stream that had just ended. | The leader remembers ended streams; the publisher reports the end to it |
| 4. **Every stream black after one fault** | 48 of 1,359, masking phase | When the leader's connections were reset, the workers rejoined in probation and it shed all streams for 140 ms. | Shed only on a loss that relays confirm |
| 5. Live stream dropped | 3 of 1,359, network splits | A resume replaced both relays with ones that were not ready. The publisher stayed, and the new primary timed out. | A stream ended by a timeout stays resumable |
| 6. **P3 exceeded: 2.2 and 2.6 s** | 2 of 1,164 | After an outage of all controllers, one relay's updates became current before another relay's report of a wrong canary arrived. | A controller without contact for 1.5 s puts every worker on probation |
| 7. Capacity reserved forever | 3 of 1,164 | The fix of 5 restarted the absence timeout on each assignment, and the rebalancer chose the same abandoned stream every round. | One try per epoch |
| 8. Live stream dropped | 1 of 2,528 | As 5, but the leader had never seen the newer epoch, so it took the timeout for a clean end. | The status says that the stream was abandoned |
| 9. Capacity reserved forever | 2 of 2,528 | After the fix of 2, the leader adopted a status that had crossed its release, and the released relay never reported the end. | An end is always reported |
| 10. Capacity reserved forever | 2 of 4,218 | As 9, for a replaced stream without waiting frames, which stayed `STREAM_ACTIVE` on its relay. | The release completes the end |

Bugs 7, 9 and 10 came from earlier fixes. Bug 4 was invisible to the five checks, because black frames break no
promise; it appeared as soon as I added a phase in which one fault may cost nothing. Bug 1 is below the level of
a protocol model, which takes request IDs as distinct.

## Still open

**A subscriber can miss a stream's last frames.** It takes the loss of the subscriber's relays, the stream's end
within the same seconds, and a change of leader before the subscriber asks. The end is soft state, so nobody may be
left who knows it. The subscription ends with `UNKNOWN_STREAM`, never silently. The checker still counts it as a
violation of P2. After the sweep below, publishers began to report the end to every controller, so now the next
leader must also have missed that report or have restarted since.

**The last sweep** ran 4,218 seeds after fix 9, and 6 failed. None had a wrong, duplicate, reordered or stale
frame, a lost write, a late quarantine or a dropped stream.

| Seeds | Failure |
| --- | --- |
| 49287, 50047, 53111 | Last frames missing, with the symptom above. Not traced one by one. |
| 41004, 53246 | Bug 10, since fixed. |
| 50039 | 238 frames/s admitted to a pool that carries 221. Cause unknown. |

Seeds 1 to 800 pass with the report to every controller. That is too few to measure its effect on a failure of about
one seed in 1,400; a directed test in `placement_test.cpp` covers it.

About 200 seeds ran under AddressSanitizer and UndefinedBehaviorSanitizer without a report, before fix 4.

## Wrong alarms

- **A leak under `witness`** when 16 workers skipped faces at once. Two workers that miss the same face are outside
  that verifier's guarantee, so this is its residual and no false alarm of the checker. The schedule now keeps
  `skip_face` and `wrong_reference` within one failure domain under `witness`.
- **Admission into an empty pool.** The streams were replacements: a creator who goes live again takes over the
  earlier reservation and adds no load. The check now applies only to streams that add load.
- **Streams that never recovered** were the test's own: it waited for a replacement that had been refused.

## Does it find a broken protocol?

I removed one mechanism at a time and ran seeds 1 to 200.

| Mutation | Seeds that fail |
| --- | --- |
| No content check | 65 (P1) |
| Acknowledge a write without confirmations | 96 (P4) |
| One confirmation instead of a majority | 15 (P4) |
| A restarted controller confirms at once | 8 (P4) |
| Relays ignore the lease | 1 (P4) |
| A wrong canary does not quarantine | 5 (P3) |
| Admit up to 100% of the capacity | 145 (P5) |
| Relays dispatch without recent health updates | **0** |

The low counts show overlapping defenses: a relay that is cut off hands over its streams and stops on stale health
long before a 5 s lease ends, and a relay blocks a corrupt worker on its own evidence. So the 12 seeds of the test
suite would miss these three mutations, and a change to leases or health needs thousands of seeds.

## Lost disks, reused addresses and scaling

Release 0.3.0 passed its sweeps and still lost streams and reported false successes. The schedule lacked the faults, and the checks
looked only at frames. It now draws resets that a relay notices late, replacements with empty disks, reused addresses, added relays,
full disks and a partitioned administrator. After the faults it asks each standby for its stream, and times a write.

On 0.3.0, 356 of seeds 1 to 500 fail. That build has no state files and no exemption for lost relays, so the first row also
counts waits that safety requires.

| Violation on 0.3.0 | Seeds |
| --- | --- |
| A write takes longer than one lease | 298 |
| A standby does not hold its stream | 44 |
| A frame is visible after `force-black` succeeded | 4, and one more in which every relay with the override was lost |

My first version waited 180 s after every lost disk, which hid bugs 12 and 13. The run now waits only in the states that
`docs/design/simulator.md` lists, and all waits share one deadline.

| | Found by | Cause | Fix |
| --- | --- | --- | --- |
| 11. Live stream replaced | 1 of 48 seeds | A slow follower passed on its copy of a request that had been refused for capacity. | The leader remembers refusals too |
| 12. **Writes blocked for a second 180 s** | Up to 18 of 150 | The first grant after the loss of all relays named the lost group. | `relay-roster.md` |
| 13. **No relay could join** | About 20 of 1,000 | A pending direct override blocked every roster change. | `relay-roster.md` |
| 14. **481 frames/s admitted to a pool of 458** | 1 of 1,000 | After a stall a relay sent an early report with a burst of results. The leader applied that rate for 200 ms, and the capacity rose 30 times. | A report covers at least 100 ms |
| 15. Streams refused by an empty pool | 1 of 1,000 | Each resume restarted the 180 s reservation for a lost relay's load. | It runs from the disconnection |
| 16. Two late frames in a drain | 1 of 1,788 | The subscriber's watch reached a new standby before its assignment, and was repeated only after 200 ms. | A new placement repeats it |
| 17. Standby without its stream | 1 of 4,000 | The leader adopted an ended stream again with an older generation. The released standby ignored the assignment, but answered it. | Any assignment revokes a release |
| 18. Direct `force-black` fails for 180 s | 1 of 4,000 | A relay that stopped before its first lease stayed listed, because no write had to fence it. | Only a granted lease needs a fence |
| 19. **A leak under `witness`** | 1 of 8,188 (12052) | A canary on a healthy worker released a frame of two faulty ones. | `witness-quorum.md` |
| 20. Live stream replaced | Seed 11791 | A split between controllers delayed a forwarded request, whose publisher was restarted meanwhile. | A request that reached its first controller before the stream's grant gets `UNAVAILABLE`, so only a live client's retry replaces the stream |

**A fix that I reverted.** When three relays join two, each new one first reports only the workers that it has tested. The median
halves for 50 ms, and the leader sheds 13 frames (1 of 4,000 seeds). I let a new relay extrapolate its untested workers. It then counted
dead ones, and 4 of 2,400 seeds admitted above the capacity; all four pass after the revert. The leader should ignore young relays instead.

### Still open

Of 8,188 seeds in three sweeps, on successive versions:

| Seeds | Failure |
| --- | --- |
| 5, before fix 20 | A new stream is replaced within 0.4 s by an abandoned request. In seed 11105 a partition held that request in the *publisher's* socket, so it arrived last and no controller can know its age. A fix needs a start time in `AdmitRequest`, or a replacement that takes effect only when the publisher opens the new stream. |
| 20 | `witness` on 6 to 12 workers of 2 or 3 slots: the pool is full with the steady load. In the two that I traced, canaries took about a quarter of it and the slot time was overestimated by 17 to 40%. The refusals are safe. The drawn load ignores both costs, and I left it unchanged. |
| 1 | One `unverified` frame under `witness`, 100 ms after a face write of its creator. Not traced. |
| 1 | The shedding after a scale-up, above. |

## Full scale

`full_scale.toml` as written has 93 million frames. I stopped it early, because it would have taken more than an
hour on one core. `scenarios/extra/full_scale_short.toml` keeps its 200 relays, 3,000 workers, 40,000 streams, faults
and limits, but lasts 20 s and registers 100,000 creators. With 600-byte frames it took 720 s and 2.6 GB, and passed:

| Figure, one simulated run | Value | Limit |
| --- | --- | --- |
| Wrong, duplicate, reordered, missing or stale frames, of 12.0 million | 0 | 0 |
| Blank ppm | 2.1 | 25 |
| Longest blank run | 33 ms | 300 ms |
| p99 delay | 29.3 ms | 60 ms |
| Dispatches per frame | 1.0015 | 1.01 |
| Quarantine | 248 ms | 1,000 ms |
| Face loads in the 2 s after the relay crash | no more than before it, about 650/s | |

The model has no CPU or bandwidth limit. `ten-times.md` has what grows with the cluster.

## Unequal pools, partial partitions and the time to recover

The runs had equal workers and domains, and waited up to 90 s for a recovery. They now draw both unequal, cut relays off from parts of the pool, and
require every admitted stream to be visible 5 s after the faults, also without controllers. With the expiry of the leader's cutoff disabled, that check fails in 26 of
200 seeds. Before stream readiness, the lasting partition failed in 34 of 500, all with `witness`.

| Code | Seeds | Failed |
| --- | --- | --- |
| Stream readiness (3d5a95d) | 1 to 800 | 3 |
| 1cdf1a9 | 1,376 from 1001 | 13 |
| 226b904 | 1,578 from 3001 | 24 |
| 0038d6a | 1,764 from 5001 | 19 |
| 50a5239 | 714 from 8001 | 6 |
| 3b34db7 | 1,089 from 10001 | 9 |

No seed broke P1 to P5. Later commits have no sweep of this size. Seeds that failed were assigned to a class by their symptom, and only the examples were traced.

| Class | Example | Cause | State |
| --- | --- | --- | --- |
| Without a leader, a shed stream returns after 6 to 24 s | 440 | A relay scaled the shared pool's utilization as if it were its own, so its limit rose by only 2% a second. | The limiter changed after the last sweep; not confirmed |
| Black for 5 to 14 s after the controllers' hosts reboot | 1663 | `workers-miss-rebooted-controllers.md` | Fixed |
| One `not_retained` frame after two moves within 40 ms | 4153 | The subscriber skipped the relay in between. | Fixed |
| A lost relay's load stayed reserved for 360 s | 4085 | The 180 s began again after the wait for its lease. | Fixed |
| It stayed reserved for over 90 s | 3051 | The checker was wrong: 180 s are documented. | It now checks that bound |
| No room for one more stream | 1912, 5899 | In pools of 1 or 2 slots, canaries and the usable fraction leave less than the drawn load assumes. In 104 the estimate was also a third too low. | Open; the load is unchanged |
| About 1 frame in 1,000 is black without a fault | 3519, 5006 | Slow workers of one slot, mostly with `witness`. Probably a frame and its canary miss the deadline. | Open |
| An idle pool sheds for 10 s | 1323 | Probably the leader counted streams whose publishers had gone. | Open |
| `deadline` frames while relays are replaced | 10069, 10411 | `drain-to-a-new-standby.md` | Open |
| A standby without its stream | 10823 | `renewed-generation-cancels-standby-replacement.md` | Fixed |
| A recovery after 6.5 s | 8076 | Not traced | Open |

## The last sweeps

Three sweeps ran on successive versions: 1,261 seeds from 14001, 500 from 16001, and 800 from 17001. Of those, 9, 6 and 3 failed. None broke P1 to P4.

| Seeds | Example | Class | State |
| --- | --- | --- | --- |
| 10 | 14294 | A `witness` pool of 2 or 3 slots a worker has no room for one more stream. Later checks of such a run can fail too, because it skips the removal of its overrides. | Open: `SmallWitnessPoolAdmitsSixtyFivePercentOfItsCapacity` |
| 2 | 14488 | Without a leader, the last stream of a `witness` pool returns after 5.4 and 6.5 s. The leader's cutoff lasts 4 s of that. | Open, without a test of its own |
| 2 | 15151 | Streams stay shed for 7 and 10 s. The example ends when 5 of 15 streams expire. | Open: `vanished-publishers-count-as-load.md` |
| 1 | 14766 | **P5:** a stream is admitted to a pool without workers. | Open: `stale-reports-admit-streams.md` |
| 1 | 16225 | The controllers' hosts lose power, and one relay survives. | Fixed: `workers-miss-rebooted-controllers.md` |
| 1 | 16493 | With `witness`, the drain of one worker outside the largest failure domain sheds streams. | Open: `ReserveCoversOneWorkerOutsideTheLargestFailureDomain` |
| 1 | 17518 | `deadline` frames while relays are replaced. | Open: `drain-to-a-new-standby.md` |
