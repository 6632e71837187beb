# Gray relays

A slow relay lost frames for as long as it was slow. Three rules each covered one cause: a CPU backlog, stalls that many relays share, and
isolation. None covered delay, loss or bandwidth, and the second turned failover off once three relays stalled.

## What to measure

| Option | Outcome |
| --- | --- |
| The share of a relay's frames that are late or black | Not built. A client decides the size, the burstiness and the claimed age of its frames, and may own every frame of a quiet relay. An empty relay has no frames, so it needs probes anyway. With 70 ms of delay the relay also sees only 84 ms of the 154. |
| Pings between relays | Not built. They miss a relay that is cut from its workers, and a queue inside the worker connections. |
| The age of the newest answered attempt | Not built. One good connection hides loss on all others. |
| Canaries, from their due time until they are read (chosen) | About 65 samples a second, loaded or not. |

The next canary used to follow the previous one's send time, which locks the schedule to the end of a periodic stall. It now follows the due time.

A share of late canaries needs two baselines, what is late and which share is usual, and breaks when pictures put the usual delay near a fixed
threshold. Percentiles need one. At first a relay's 85th was compared with its peers' 95th: when shared trouble begins, the first relay to cross finds the
others already past the lower hurdle.

Wrong first versions, all found by the simulator:

- Only canaries of healthy workers counted. After a quarantine of the whole pool, the last relays to readmit a worker had no sample and were
  ejected. Every answer now counts, and only repeated timeouts do not.
- A new relay began with a sample of 0 ms. Three new relays of six made that the median, and the other three were ejected.
- The slow return keeps the rebalancer busy for longer, which exposed an old race. A standby was replaced just as the primary was partitioned, and the
  leader's answer to the publisher waited 1 s for that primary to confirm. The standby's confirmation is now enough.

## Who decides

Both are built, on one rule. The leader decides while it answers, because only it can keep the failover reserve and replace a gray standby. Otherwise
the relay decides, which also replaces the isolation detector. Simulated `gray_relays.toml`, one run each:

| Decided by | Blanks per million | Note |
| --- | --- | --- |
| Nobody | 16,518 | 254 streams shed |
| The leader | 1,002 | |
| The relay, after 250 ms | 2,702 | Shared stalls moved 5 of 100 streams at their onset |
| The relay, after 750 ms (chosen) | 3,302 | They moved none. Streams with two gray relays stay. |

A publisher that hedges to its standby was not built: it needs two emitters and new clients.

An ejection is a drain that the leader orders, so it needed no new way to move streams.

## The first version on real clusters

Real clusters on one idle machine with 32 cores, alternating with release 0.3.0. Blanks per million, and the longest blank run in ms:

| Scenario | Limits | 0.3.0 | With ejection |
| --- | --- | --- | --- |
| `gray_relays` | 2,000; 300 | 18,742 / 19,417 / 19,482 | 1,471 / **2,237** / 1,367; 266 / 233 / 100 |
| `stalling_relays` | 6,500; 500 | 69,044 / 66,368 / 68,113 | 1,793 / 1,974 / 2,175; 466 / 433 / **733** |
| `throttled_relay` | 1,500; 700 | 14,555 / 14,076 / 13,088 | **2,290 / 1,982 / 1,653; 766 / 933 / 866** |
| `noisy_hosts` | 250; 140 | 31 / 44 / 31 | 24 / 42 / 234; 33 / 33 / **233**. No move. |

The simulator has 631 for `throttled_relay`. Its relay costs 55 µs a frame and the real one 80, so the real backlog grows faster.
The cause of the third `noisy_hosts` run is unknown; its generator lagged by 34 ms.

`gray_links.toml` on 64 hosts had 1,078, 838 and 1,007 per million, and 0.3.0 had 15,976 in one run:

| Fault | Blank frames of 0.3.0 | With ejection | Ejected after, s |
| --- | --- | --- | --- |
| 70 ms of delay | 59,819 | 2,052 / 1,918 / 1,965 | About 0.6 |
| 5% loss | 1,147 | 1,192 / 882 / 1,307 | Never |
| 400 Mbit/s | 8,050 | 1,412 / 822 / 1,075 | About 0.8, and again after one return |

Loss delays about a tenth of the canaries, under the 15% that make a relay gray, and costs 2% of that relay's frames. In the third run that relay
also quarantined a healthy worker. A relay whose 95th percentile is late now needs another relay's confirmation for that.

## Loss, and a faster ejection

Simulated blanks per million, one run each. Each row includes those above it.

| Change | `throttled_relay` | `gray_relays` | Streams moved without need |
| --- | --- | --- | --- |
| The first version | 424 | 1,013 | 0 |
| Publishers resend unfinished frames, and the relay redirects as it reads the order. The same number of late canaries counts over 4.5 s instead of 1.5. | 347 | 1,055 | 200 in `flapping`, 237 in `slow_within_deadline`, 150 in `shared_stalls` |
| Each worker counts once; the peers' long window counts for the threshold; confirmation takes 100 ms instead of 250 | 202 | 670 | 0 |

The changes within a row were not separated. The long window alone took a few slow workers for a slow relay. Loss and stalls hit all workers in turn, so counting
workers instead of canaries tells them apart. The short window stays as a second condition, or one pause would keep a relay gray for 4.5 s.

On real processes the medians fell from 1,982 to 1,238 for `throttled_relay`, and from 1,471 to 964 for `gray_relays`.
On 64 hosts, `gray_links.toml` then ejected the lossy relay after 2.4 to 3.3 s, and its blank frames fell from about 1,100 to 1,035, 207 and 383. An empty relay
with loss is only sometimes gray, so it returns and relapses once or twice in 20 s.

### Shared stalls without a leader

`shared_stalls.toml` later moved streams in about a quarter of its seeds, always while no controller ran.

| Guess | Outcome |
| --- | --- |
| A standby's 95th percentile dips, so it should also refuse moves by the long window | Kept, but 3 of 12 seeds still moved |
| The additional canaries after a stall lock the schedule to the stall's end | An independent schedule changed nothing: 2 of 12 seeds, and a mean of about 2,600 against 2,700 per million over 36 seeds of a short `gray_relays`. Removed. |
| A redirected publisher gives a silent relay less time | Still 2 of 24 seeds. Removed. |
| Logging each relay's delays: the last announced threshold was 127 ms, left by an earlier stall, and all relays were between 120 and 135 | Relays just below it accepted the streams of those just above. A relay now refuses from 80% of the threshold: 0 of 12 seeds. |

The log should have come first.

## Clients on the gray relay's host

In `full_scale.toml` each host is a zone with one relay and its clients. [scale.md](scale.md#on-noisy-hosts) has the three runs on 252 hosts; each costs 95
core-hours, so there are no three pairs. `quarter.toml` on 64 hosts with a median steal of 12 to 16%:

| | Blanks per million | Missed deadlines | Late at the viewer | Shed streams | Refused |
| --- | --- | --- | --- | --- | --- |
| With ejection | 34,656 | 28,549 | 508,703 | 95 | 38 |
| 0.3.0 | 42,085 | 220,356 | 414,142 | 824 | 21 |
| With ejection | 40,489 | 53,668 | 575,132 | 402 | 99 |

Ejection does what it can: the relays finish their frames. But a stream that stayed sent each frame over its host's tunnel once and got a patch back, and a moved one sends and
receives whole frames. I expected that to even out. At full size it was worse than 0.3.0, twenty times so on hosts with 10 to 30% steal, whose relays had been ejected at 90 to
130 ms, before they lost a frame.

So a slow path that a whole zone shares now ejects only beyond the deadline. Those hosts returned to about the old rate, in one run on a noisier cluster. Hosts with over 30%
steal are still ejected, for stalls or missed deadlines, and still lose more than without ejection. Never emptying a zone would win this benchmark, but would leave real phones,
which do not share the relay's host, on a dead relay. Not tried: a publisher that compares its own round trips to both relays before it follows a redirect.

The refusals had another cause. A log of the admission limit showed it between 255,000 and 296,000 frames/s around a load of 275,000, and a request during a dip got the final
`NO_CAPACITY`. It now gets `UNAVAILABLE` while it would have fitted shortly before. Both later full runs had no `NO_CAPACITY`, but neither had that of 0.3.0.

### A zone keeps its last relay

Ejection for stalls and for missed deadlines is now undone too, unless the zone has a healthy relay or the relay is cut off from the workers. Phones are thereby not left on a dead relay, but they
are left on a stalling one, as in 0.3.0. The relay cannot tell the two kinds of clients apart: a stalled virtual machine also stamps remote frames only when it resumes.

`stalling_hosts.toml` stops three of ten relays together with their own clients. Real processes on 32 cores, alternating, with under 1% steal; 0.3.0 had only the new key of `bench` added:

| | Blanks per million | Longest blank run, ms | p99 delay, ms | Moved streams |
| --- | --- | --- | --- | --- |
| 0.3.0 | 55,339 / 54,729 / 54,695 | 200 / 200 / 200 | 196 / 195 / 195 | 0 |
| Now | 54,032 / 54,539 / 52,997 | 133 / 167 / 167 | 180 / 180 / 178 | 0 |

One machine has no link that a moved stream would cross twice, so this shows only that such relays keep their streams at no greater cost. Nothing has run on many hosts since.

The same rule now decides the return. Before, the exception for zones only prevented an ejection, so a distant zone's relay stayed ejected for good after one stall. An independent model
test of the frame path found that; `distant_zone_relay_never_returns` shows it.

## Costs

- One long pause ejects a relay for about 3.5 s after it has resumed. In the simulated `stream_ends.toml`, half of the relays pause and then the
  other half are partitioned, so the streams find both their relays cut off: 223,870 blanks per million against 89,436.
- When the rest cannot replace every gray relay, the one that stays can receive streams before it is known to be gray, and then sheds.
  `gray_relays_beyond_reserve.toml` has 10,926 per million against 29,566, simulated. Making gray standbys refuse moves did not help, and kept
  streams on a primary without a lease, so I removed it.

## One overload rule

The relay's limiter now takes the higher of its loop's and its workers' utilization, so it also sheds without controllers. The leader sheds for a
raised quorum as for any other load, which replaced the third shedder. I then tried to remove the leader's shedding. Simulated, one run each:

| Scenario | Blanks per million, and blank frames of kept streams: with the leader's cutoff | Only the relay's limit |
| --- | --- | --- |
| `capacity_loss` | 140,304; 0 | 122,477; 5,835 |
| `capacity_loss_small` | 139,361; 0 | 122,016; 1,129 |
| `hidden_slowdown` | 278,216; 2,200 | 295,433; 2,806 |
| `witness_correlated` | 218,165; 0 | 208,431; 30,477 |

Feedback must wait a second to tell a shortage from a stall, while the leader calculates it from the lost slots within milliseconds. So its cutoff
stays, as a second input to the relay's one shedding pass. The variant is `no_cluster_cutoff` in `bench/ablation/controller_variants.toml`.

| Lines / named constants | Before | After |
| --- | --- | --- |
| Overload, shedding and moving | 725 / 33 | 581 / 22 |
| Judging relays | 82 / 6 | 419 / 11 |

That is more code than it replaces.
