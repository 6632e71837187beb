# Independent check of the promises

The benchmark's checker and the simulator share code and assumptions with the product. [tests/promises](../tests/promises/README.md)
shares neither: it records what real clients send and receive under random faults and recomputes every output in Python.

## The 30-minute runs

### Cells, the backend and shared connections

Each run was made once, on the same saturated machine as those of 747217b9, with `--extended --backend` and without `--allow-stalls`. All but the pictures and the first two of cells also had `--shared-connections`.
The runs of cells used the branch that became c4ea792d. **No run had an unprocessed frame or a lost face write. One lost a `force-black`.**

| Run | Commit | Seed | Minutes; cores | Faults | Output frames | Face writes | Failed checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `checker`, `--infrastructure` | 9d1ca3c1 | 1970073270 | 30; 7 | 1,260 | 1,009,485 | 20,360 | `shed order` (29), `visible again` (11), `audit` (30), `stream list` (4), `P5 refusals` (3). 2 of 189,363 frames were black under tolerated faults, and the p99 was 127 ms. |
| 3 cells, time scale 0.5 | Before c4ea792d | 832713462 | 30; 4 | 124 of cells, 267 moves | 647,337 | 29,636 | **`force-black`** (108 frames of one stream), **`audit API`** (6). None of 283,305 frames in healthy cells was black, and 260 moves of streams cost 249 frames. |
| `checker`, `--infrastructure` | a5ede381 | 141196141 | 12; 7 | 497 | 431,249 | 7,266 | `shed order` (14), `visible again` (22), `audit time` (3), 11 frames of kept streams |
| 3 cells, time scale 0.3 | Before c4ea792d | 4285105240 | 7; 4 | 247 | 157,042 | 5,969 | `cell writes` (6) |
| 3 cells, time scale 0.5 | Before c4ea792d | 1013735594 | 1.3; 4 | 43 | 26,411 | 2,025 | `shard owner` (26) |
| `witness`, opaque, time scale 0.6 | 8cbc89e1 | 1494802202 | 5; 6 | 146 | 187,850 | 3,785 | Four black ratios, from 91 and 12 frames |
| Pictures with guests, SFace | a5ede381 | 3201315088 | 4; 6 | | 1,792 | | None. 219 frames showed a guest. |
| `checker`, 12 streams, time scale 0.4 | 845d842c | 1832335209 | 1.5; 5 | | 28,280 | 1,166 | `P5 refusals` (2) at the start; `relay stall`, because a hedge is too late for workers of 40 ms |

| Finding | Cause |
| --- | --- |
| A `force-black` succeeded and was lost, 1 of 411 | **The product.** The target of a move was killed and restarted. Its relays stored the direct override, and its controllers recorded the request's ID without an entry, because the shard was still arriving. After the activation, the repeated request changed nothing and was confirmed. Killing the target while a shard is frozen lost 3 of 3 overrides, and 0 of 3 with the fix, b68b4ca0. |
| The audit confirmed a period without records, in which frames were shown | **The product**, also with one cell, and 02fe6bb has the same code. A controller saved each relay's open downtime, and after a restart loaded it as a finished one without an end. Reproduced in 2 of 2 runs with a restart, and 0 of 2 without. Our first three reproductions failed, because that downtime starts 190 s later. With the fix, 6e1ae300, the period is unconfirmed. |
| A `replaced` stream was later listed as `ended` | **The product.** Its publisher had finished on a relay that did not know the successor yet. The API now keeps the first state. |
| `visible again`: every stream was `no_lease` for 10 s | **The product**: [a fence before the outage](bugs/fence-before-outage.md), which the last case of `recovery` provokes |
| `shed order` | **The product**, as on 747217b9 |
| `audit time`: 3 frames without a record, 0.25 to 0.34 s before their relay's kill | Probably the writer thread on a busy host. The manual says 100 ms. |
| `audit`: 30 frames without a record | Probably the check. Their relay's disk was full, and its address was taken over. Not traced further, and the check is unchanged. |
| `P5 refusals`, at 1 to 8% below the limit | Not traced. Two came while three workers were being removed. |
| `witness`: 91 frames as 100 clients sent random bytes in a surge; 12 as three controllers started | Not traced. The probes recorded stalls of 25 to 120 ms throughout. |
| `cell writes` | The check, in the three that we read: the one attempt ended with the fault of another cell's controller. The record now names that controller. |
| `shard owner` | The check: creator 1000 shares a shard with creator 9. |
| Two subscribers failed after a cell had been down for 24 s | The known limit on a stream's last frames. The check of cells now exempts it. |

In the runs before 9d1ca3c1, two of the three followers stopped early: a Python `Subscriber` whose next stream has already ended fails with `UNKNOWN_STREAM`, also on each retry. The follower now continues from its `stream_id`.

### Aimed tests

| Subject | Result |
| --- | --- |
| Worker pools | **A leak, since fixed and tested again.** Streams followed their relays when those restarted in another pool: 725 to 913 raw frames in 10 s, in 3 of 3 runs. A worker that did so got none. |
| A move to a cell without the stream's pool | No leak, but the streams had no output. The move now waits, and the streams lose no frame. |
| 16 restores with guests, and about 65 with cells, from random backups around interrupted moves | No deleted face or revoked guest returned, no loss was unreported, no override was lost, and no shard had two owners. |
| `force-black` without the owner's controllers: with stale hints, with one cell's configuration, and from 02fe6bb | It was in effect, or exited with 1. |
| Clients of 02fe6bb across moves | One output for each frame, and at most one black frame for a move |
| WHIP to RTMPS and WebRTC, with 8 moves, `force-black`, deletions and wrong workers | No leak, and 2 blank frames. Chromium played the sound 53 ms late, and 2.8 s late in one window. |
| A new HLS session asks for earlier segments | 404 |
| Sound across the undo of `force-black` | After 2 of 6 pauses of a codec that outlasted the undo, 64 ms of sound from during the override left. Without a pause, nothing older than 20 ms did. |

Not tried: a guest's expiry with skewed clocks, the erasure of a moved shard from the disks, and node enrollment.

### Commit 747217b9

Two runs with `--extended --infrastructure --client-core-count 3`, side by side on 7 cores each of a 32-core virtual machine. Compilers and simulators saturated every core at idle
priority, and the probes recorded about 2,000 stalls in each run. A model that wrote none of the product made each run once, and judged it without `--allow-stalls`.
**Neither had a wrong frame, a lost write or a visible frame after `force-black`. Neither passed every check.**

| Run | Seed | Faults | Output frames | Face writes | p99 delay, ms | Black under tolerated faults | Failed checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `checker` | 1728787368 | 1,220 | 991,710 | 21,315 | 99 | 447 of 175,883 | Five black ratios, `shed order` (4), `standby` (7), `drain-relay`, `P2 order` |
| `witness`, opaque transform | 384487948 | 1,276 | 893,152 | 24,437 | 143 | 41 of 90,743 | Two black ratios, `shed order` (25), `standby` (1) |

The causes are from `timeline.py` and the logs. None was reproduced on its own.

| Run | Second | Finding | Cause |
| --- | --- | --- | --- |
| `checker` | 1154 to 1161, and 1385 | Five new streams were `no_lease` for 3 to 7 s, which is 367 of the 447 frames | **The product.** Three of six relays were silent just after the controllers had restarted. Most new streams waited in their admission, but these were opened at once, and then waited for the confirmation of their record. |
| Both | 467, 1209; 148, 322, 1243, 1305, 1313, 1326 | An older stream was shed while a newer one was visible | **The product.** In the three cases that we read, several workers had failed, and the relays used different cutoffs for 1 to 2 s. At 1326, 13 frames of kept streams were black too. |
| `witness` | 1807 | 11 frames of other streams | **The product.** A paused publisher resumed with 60 frames at once, and the relay dispatched them. |
| `witness` | 1930 | 30 frames within 0.2 s | Probably the host: three controllers were starting on the four cores that the workers share. |
| `checker` | 1033 to 1040 | Two new streams were black for 9 s, although their relays had verified the frames | The check. Their subscribers started as the controllers failed. |
| `checker` | 617 | A publisher failed with "has ended" | The check. No relay had received its last 497 frames, and the subscriber got black for each. The message does not name that cause. |
| Both | 1160, 1451; 1466 | Standbys lacked their streams | The check. Those publishers were still waiting for their grants, for 8 to 53 s. |
| `checker` | 1401 | A drained relay verified two hedges | The check |

[These four defects of the check](changed-tests-promise-check.md) are repaired. Both runs still fail on the first three rows.

### What was added

We listed the promises of the requirements and the manual, and compared them with the checks. Missing were the stream record (no overlap, no resumption, no silent skip), ending a stream, the list of streams, the events,
the audit API, guests, shared connections and the hedge budget. `--backend` and `--shared-connections` add them. They are options, so that earlier seeds keep their workload. Only the C++ library has shared connections, so that option has a small
program of its own.

### Commit d843b75

These runs are of commit d843b75. Each was made once with `--extended --infrastructure`, on its own 8 cores of one virtual machine with 1 to 2% of steal
time, and judged without `--allow-stalls`. **None had a wrong frame, a lost write or a visible frame after `force-black`, but only one passed every check.**

| Run | Seed | Minutes | Faults | Output frames | Face writes | p99 delay, ms | Failed checks |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `checker` | 1237530730 | 30 | 1,222 | 1,066,254 | 23,721 | 63 | Four black ratios, with 417 of 212,515 frames under tolerated faults. `visible again`: one stream had no lease for 40 s, when the controllers failed just after a partition. |
| `witness`, opaque transform | 2062147067 | 30 | 1,183 | 986,651 | 22,607 | 64 | `drain-relay`: a drained relay handled 286 frames during a partition. `standby`: 5 streams, whose standby was being killed. |
| Pictures | 3509940548 | 30 | 654 | 10,894 | | 81 | None |
| `checker`, only `partitions resets scaling disks` | 3843210877 | 10 | 337 | 354,539 | 5,629 | 46 | Two of a lease group's three members were killed during an outage of the controllers. `force-black time`: 183 s. `write delay`: 8 s. `P2 order`: a stream on those two ended with an error, 66 frames short. |
| `checker` | 3843210877 | 10 | 354 | 446,980 | 7,262 | 58 | `write delay`: 13 s, after the same faults. Two black ratios, with 316 of 86,292 frames. `admission error`: 4 requests. `visible again`: 22 streams had no lease for 10 s, after every relay was paused. |

Of the simulator's seeds 20001 to 22000, 12 failed on that commit, none by breaking P1 to P5. In five, frames were black while relays were replaced. In six, the pool was full or the cluster
not ready after the faults. In one more, a shed stream returned late.

These causes come from the order of the faults and from the logs. None was reproduced on its own.

| Run | Finding | Cause |
| --- | --- | --- |
| 1237530730 | Black frames from 603 to 631 s; one stream had `no_lease` until 643 s | The controllers and the store failed 0.1 s after a partition had ended. Probably [a fence before the outage](bugs/fence-before-outage.md). |
| 1237530730 | 63 black frames at 402 s | Not traced. Two workers had been removed 7 s earlier, and a third became slow. |
| 2062147067 | A drained relay handled 286 frames | Not traced. The first was black, as that relay and one other were cut off from the workers. |
| 2062147067 | Five standbys lacked their streams | The standby's kill began 0.4 s before the probe, so this is probably a race in the check. The check is unchanged. |
| 3843210877 | No override was acknowledged for 189 s after the controllers returned | The lease group had shrunk to three in a partition, and two of those were killed in the outage that followed. That is the known wait for a lost group. Each repeated `force-black` added a direct override, until the relays held their limit of 256 and refused more. Those commands exited with 1. |
| 3843210877 | A stream's subscriber got 499 of 565 frames | It lost both relays in that outage, and its publisher gave up before the controllers returned. Both clients exited with 1. |
| 3843210877 | Face writes waited 8 and 13 s | Not traced. They follow that outage, and a controller's restart 4 s after it. |
| 3843210877, every kind | 315 black frames from 430 to 433 s | Not traced. Two workers had been removed 6 s earlier, and a third was faulty. |
| 3843210877, every kind | Four admissions failed | The leader still reserved its predecessor's load. An earlier `NO_CAPACITY` had hidden that from the check. |
| 3843210877, every kind | 22 streams had `no_lease` | [A fence before the outage](bugs/fence-before-outage.md), which the last case of `recovery` provokes |

An independent model made three runs of 9 to 13 minutes on 25d8aae (seeds 3793634311, 3866305842 and 3242613410), and also judged them with a checker of its own. None had a leak or a lost write. The second shed
148 frames when a worker stalled after two others had been removed. It found two defects of the check, which were fixed before the runs above: the recorder failed on an exiting client's empty command line,
and a paused relay stayed exempt until it was ready, which hid the fence before an outage.

The failing simulator seeds were not traced. Black frames while relays are replaced: 20884, 21203, 21225, 21454 and 21631. A full pool or an unready cluster: 20575, 20809, 21071, 21184, 21213 and 21408.
A late return: 20438.

## Unequal pools, partial partitions and recovery

Aimed tests of release c7dc7ce found streams that stayed black after a fault had ended, and pools that admitted too much. The check had
missed them for three reasons: all its workers and domains were equal, a partition between relays and workers exempted every frame, and
only a ratio over a whole run judged the recovery. It now draws `unequal_workers`, `unequal_domains`, `partial_partitions` and
`recovery`, and has the check `visible again`. A model that did not write the product made these changes and these runs.

Each new kind has its own generator, so an earlier seed keeps its sequences. `--infrastructure partitions resets scaling disks`
repeats an earlier run without the new kinds.

### Runs

All are `--extended --infrastructure`, on 6 cores of a shared 32-core virtual machine with up to 9% of steal time, of which the clients had 3, or 2
with pictures. Compilers ran on them at idle priority. Each run was made once. None had a wrong frame, a lost write or a failed `force-black`.

| Commit | Seed | Seconds, options | Failed checks |
| --- | --- | --- | --- |
| `c7dc7ce` | 3843210877 | 600, the earlier check | Seven. Two from shed streams that stayed black without a leader, three on saturated cores, the recorder's parser, and 11 false quarantines |
| `786185a` | 3843210877 | 600, the earlier recorder | The same 11 false quarantines. Five black ratios, all while our other clusters saturated the cores. `relay partition`: 11 black frames on the only moved stream. `P5 refusals`, where the check was wrong |
| `786185a` | 11 | 0, so only `recovery` | `visible again` and `P2 delay`: 5 streams had no output while the clients were cut off from both their relays |
| `786185a` | 1207190576 | Stopped at 220, `witness`, opaque | `P5 refusals` and black ratios: the check counted two dispatches for a frame, not three |
| `786185a` | 1207190576 | 400, `witness`, opaque | `client resets` and `P5 existing streams`: 13 black frames in one second, as one worker began to skip 2% of the faces. `shed order`, where the check was wrong |
| `786185a` | 1838548777 | Stopped at 120, pictures | Void: our copy of the check lacked the photographs |
| `786185a` | 1267677407 | 120, pictures | `tolerated faults`: 5 of 668 frames, at a median delay of 58 ms, which leaves little time for a retry. `creator visible`, where the check was wrong |
| `c7dc7ce` | 11 | 0, so only `recovery` | `visible again` for all 22 streams, and both black ratios: they stayed shed without a leader |
| `0038d6a` | 3843210877 | 290 | `relay partition`: 45 black frames on 4 moved streams. `visible again`, for one stream whose clients were cut off from both relays for 8 s, where the check was wrong |
| `0038d6a` | 867711208 | 150, `witness`, opaque | Three black ratios, from 6 frames during stalls of the host of up to 145 ms. `P5 refusals` twice, at 546 frames/s instead of 547, also during stalls. `liveness`, where the check was wrong |
| `6555a35` | 22 | 0, so only `recovery` | None |
| `6555a35` | 210276879 | 15, pictures, only `unequal_domains` and `disks` | `tolerated faults`: 22 of 224 frames. `P2 delay`: 156 ms. Not diagnosed |

| Finding | Cause |
| --- | --- |
| The 11 false quarantines of seed 3843210877. We had taken them for a defect of the check. | A relay that starts while every worker is wrong defers its verdicts, and published them with an age of 0. The recovered pool was black for 3.3 s instead of 1.6 s. |
| Every stream was `no_lease` for a whole controller outage | All relays were paused for 2.5 s, a write started a fence, and the controllers failed before the relays resumed. Only a controller replaces a fenced delegation, so the bug is [open](bugs/fence-before-outage.md). |
| A partitioned relay costs each of its streams 11 frames, where release 0.2.0 cost 2.4 | Its streams are black for 0.43 to 0.63 s, also on `c7dc7ce`, and for 0.17 s on release 0.3.0. The relay waits until its canaries make it gray. The limit was not changed. |

### Defects of the check

| Defect | Repair |
| --- | --- |
| The recorder took "cannot reach relay ...; retrying" for a failed admission | It reads on to the result |
| `--infrastructure` could not start the workers of `c7dc7ce` | Each has its own key directory instead of `--certificate` |
| The opaque transform had two dispatches for each frame. Its canary after each frame is a third. | Three times the slots |
| `P5 refusals` required two thirds of the capacity in the short run, whose slow workers are documented to admit 51% | That pool has the documented limit |
| `P5 refusals` and `P5 accounting` freed an unopened grant after 11 s, although its relay had been killed meanwhile | The 11 s count from that loss, as documented |
| `shed order` took a stream for shed while it was `forced` | Every frame of the 0.75 s must be shed |
| `creator visible` counted the 10 frames after a move, a black frame or a new registration, which take 3.3 s at this frame rate | They are exempt, as documented. The ratio rose from 83% to 95%; the limit is still 90%. |
| `visible again` allowed 5 s for a publisher that is cut off from both relays. It reports each only after a connect timeout of 4 s; two streams needed 5.1 s, and one over 8 s. | 13 s for that partition. No run has yet cut off both relays for that long. |
| `liveness` required a new stream, although the streams that continued exceeded the limit of a pool whose largest domain had 71% of its capacity | Where the domains limit the pool, `P5 refusals` decides |

### Pictures

Three runs with `--extended`, on a shared host. The nodes had 4 cores for 8 worker slots, which is half of what [video.md](../docs/guides/video.md#capacity) requires. None showed a stranger or a deleted face.

| Commit | Seed | Seconds, options | Black under tolerated faults | Cause |
| --- | --- | --- | --- | --- |
| `25d8aae` | 4121834048 | 300, `--infrastructure` | 6 of 944 | All missed the deadline while other processes, such as compilers at idle priority, filled the nodes' cores. The mean slot time was then 45 to 55 ms instead of 35. |
| `983a99d` | 4121834048 | The same | 1 of 998 | Two frames and their hedges ran at once, with slot times of about 70 ms |
| `983a99d` | 1647729166 | 420 | 2 of 891 | One had a stalled worker and [no hedge](bugs/uneven-service-time-prevents-hedges.md). The other had no fault and no hedge, while the cores were 88% busy. |

All three miss the limit of 0.1%. In the last, the workers' threads waited for a core for a median of 8 ms around the frames that took under 60 ms, and of 108 ms around those that took over 100 ms.

That run also failed `P3` three times, where the check was wrong. It took every answer of a worker with `bit_flip` for faulty. A detector's answer consists mostly of embeddings, in which most bits change no match, so such
a worker rightly passes most canaries. With pictures, `bit_flip` now counts as intermittent, and `P3 intermittent` applies, which it did not before. All three records pass it.

### The short run

It ignored 28 checks, and now enforces all. `black reason` needs no allowance. The others have a limit on time, and are excused only near a stall that
a probe has recorded.

| Attempt | Result |
| --- | --- |
| The ratios as they are | 0 to 4 of about 4,000 frames are black without a stall, because this pool is always at its limit. 0.1% would fail a few runs in 100, so a count must exceed its ratio by four standard deviations. |
| A sleeping probe on each core | After the repair of `P5 refusals`, 10 runs beside at most two other clusters passed, and 3 beside three busy processes. All 6 that shared two or three cores with another cluster failed on delay or refusals: subscribers started late, while the probes woke in time. |
| Also a probe that computes for 10 ms, and reports a wait of 10 ms | 10 of 10 passed, 6 of them on such shared cores. But it excused 90% of a run that had three cores to itself. |
| The same, with a wait of 20 ms | It excuses 6% of a run on six cores, 53 to 74% on three, and all of a run on shared cores. 10 of 10 passed on `1171141`, two at a time, most beside a third cluster. |

### Exemptions that were added after failures

We removed each one from the checker, and checked the two longest records again.

| Exemption | Result |
| --- | --- |
| Audit records on a full disk | Still needed: 100 and 27 frames |
| `force-black time` without a controller and without every relay's disk | Still needed: 3 and 6 commands |
| `force-black time` while a removed relay is in the rosters; `P2 delay` for a stream without both relays and a controller; the recorder's wait for a fence | The product still has these documented limits |
| The probe stream's refusal by a full pool | The short run's pool is full |
| 0.1% of black or late frames | Still needed: 14 of 88,605 frames with `witness`. The long run exempts no stall. |
| Pictures at a `detection_height` of 270 | Already undone |

### An independent model review

A model that wrote neither `0038d6a` nor `3b34db7` compared what they loosened with the code, and with the documents of `c7dc7ce` and of today.

| Change | Verdict | Action |
| --- | --- | --- |
| `P5 refusals` for slow workers | The check was wrong. `c7dc7ce` documents the usable fraction. | Kept |
| An unopened grant after the loss of a relay | The check was wrong. `c7dc7ce` counts a lost relay's streams for up to 180 s. Any relay's loss qualifies, because the record lacks that grant's placement. | Kept |
| `shed order` | The check was wrong: a `forced` stream is not shed. Every other black reason now exempts too, but a stream that is shed for 0.75 s still fails. | Kept |
| `creator visible` | The check demanded more than today's documents, but `c7dc7ce` had no such hold. It is the cost of hiding held strangers, and black is preferred to a leak. The documents name neither a new registration nor a dispatched black frame. | Kept; a known issue |
| `liveness` in a pool that its domains limit | The check was wrong. P5 requires that refusal, and live streams must still explain the load. | Kept |
| 13 s in `visible again` | Too wide. It also applied if the clients lost one relay, where a move is promised in about 250 ms. For both relays no time is promised, but no known limit named the gap, nor any document the 4 s timeout. `P2 delay` still counts it. | Only if two relays are cut off; a known issue |
| One lost worker with `witness` | Too wide. It began at the admission limit of 78.5%, where nothing may be shed. Beyond that, the reserve for a tenth of the workers does not hold: by calculation, domains of 7, 3, 1 and 1 go from 78.5% to 98%. The exemption still covers the oldest streams too. | Only above the 84% that shedding keeps; a known issue |
| Stalls and four standard deviations in the short run | Stricter than ignoring 28 checks, but no evidence for those limits: it allows about 0.3% of black frames, and the cluster's own load can cause the stalls. Narrowing it would fail at random. | Kept; a known issue |
| No pause of every relay in `recovery` | It hid a [bug](bugs/fence-before-outage.md): `c7dc7ce` promises that streams continue without controllers. That bug has a known issue and an expected failure. | Restored as the last case, so seeds keep their sequences |

The two narrowed exemptions were tested on synthetic records only. The restored case ran once, alone, with seed 11 and 12 streams, and did not
trigger the bug. That run failed `P2 delay` with a p99 of 1.9 s, as the pause of 2.5 s was over 1% of its 87 s. `make test` reaches none of the three on a real cluster.

## After 0.3.0: the faults that the check had never drawn

Release 0.3.0 had passed 908 random faults, yet aimed tests lost a stream after one connection reset and got a false success from
`force-black`. The check drew no reset, no change of membership and no full disk, and no partition affected `admin`. A model that
did not write the product added them as `--infrastructure`.

### Does it find the faults of 0.3.0?

All runs are `--extended`, with 4 cores for the nodes and 4 for the clients of a shared 32-core virtual machine. Builds and the
checker sometimes ran on the same cores. "Scale" is `--time-scale`. Each run was made once.

| Seed | Kinds, scale | Seconds | State of the check | Found on 933004a |
| --- | --- | --- | --- | --- |
| 2931086485 | partitions, resets, scaling | 300 | 4 schedules of `force-black` | Neither. A replaced leader located an earlier stream. |
| 1556630507 | The same, 0.5 | 420 | The same | Neither. That leader again, 3 times. |
| 3942414688 | partitions, resets | 400 | One schedule for each creator | **The false success**, at 381 s: "set on every relay" while a split cut off 3 of 4 relays; 43 visible frames |
| 2738982230 | resets | 200 | Half-open resets | **The lost stream**: after a reset at 185 s, `standby` failed for 2 streams at 198 s, and `final failover` showed no frame of them for the 5 s without their primary |

The first two runs missed both, for reasons that we had guessed wrongly.

- We assumed that any reset would do, and used `ss --kill`, which resets both ends. The old primary dropped the stream only if it
  still had the publisher's connection when the new placement arrived. The check now drops the RST in two cases of three.
- Four schedules of `force-black` looked like enough. But an undo waits for the end of a partition, so the schedules were
  soon all blocked, and few commands began during one. Now 24 schedules are idle most of the time.

`disks` was left out, because a node of 0.3.0 exits when it starts on a full disk. No run showed the reused address of 0.3.0: it needs
a takeover behind a majority of cut-off relays, and the two takeovers of the second run cut off one relay each.

### Runs on the fixed product

All four kinds, on the same cores. None had a wrong frame, a lost write or a failed `force-black`.

| Commit | Seed | Seconds, scale | Failed checks |
| --- | --- | --- | --- |
| `9f3ce01` | 1170081256 | 150, 0.4 | One paused subscriber got SIGHUP, when the shell that had started the recorder exited |
| `777d609` with the first fix below | 3257822903 | 300, 0.6 | Writes blocked for over 300 s; 69 black frames after a scale-down |
| `fe7baf4` | 3557413629 | 420, 0.7 | 48 black frames while the controllers reached no relay at all. The check was wrong, and the record now passes. |
| `fe7baf4` | 2148920170 | 420, 1 | None |
| `34478e5`, pictures, no scaling | 715108031 | 90, 1 | P3 for `wrong_reference`, which is no fault now that detectors get no reference. It is no longer drawn for pictures. |
| `34478e5`, `witness`, opaque | 1718087191 | 420, 0.7 | 9 subscribers were told that a live stream is unknown; false quarantines; P5 refusals; `force-black time`, where the check was wrong |
| `34478e5` | 2528345650 | 330, 0.6 | None |
| `6614cb0` | 3648327970 | 240, 0.6 | One refusal at 65% of the configured capacity of 10 workers, where `P5 refusals` requires two thirds. The leader measured 79% of it, and allowed 62%. Open; the limit was not changed. |

| Finding | Cause | Outcome |
| --- | --- | --- |
| A new subscriber got the creator's previous stream, as black frames, and exited with 0 | A replaced leader on a minority side still had a relay, so it kept answering | Fixed: a leader that has heard from neither the store nor a follower for 1.4 s refuses |
| Subscribers of live streams got `UNKNOWN_STREAM` | That first fix refused only lookups. The old leader still admitted streams, which its successor did not know. | It now refuses admissions too. [stream-replacement.md](stream-replacement.md) has the case of an older stream whose relays the successor cannot reach. |
| Writes waited from about 83 s to 438 s | Two of three group members had lost their disks, which allows 180 s. Each restart of a controller began that wait again. | With `max_outage_ms` of 30 s and a rolling restart after 25 s, a write took 56 s. Fixed in `2127a1c`: the store has each earlier group's remaining time. |
| One paused worker of 10 shed 3 streams for 1 s | Workers that were removed on purpose count as failed for an hour, so the limit was 87% of the capacity | Fixed in `a4a9480`: a planned scale-down keeps the reserve |
| The whole healthy pool was quarantined | Relays that started while every worker was wrong published their deferred verdicts 10 s later, after a pause | Fixed: a deferred wrong canary expires |
| Refusals at 55% of the configured capacity | With 12 relay loops and `witness`, the leader measured 1,250 dispatches/s of about 1,730 | Open; the cause was not found |

After the run with blocked writes, the recorder waits for the previous lease group's fence before it removes another relay. Otherwise
a documented wait of 180 s takes much of a run.

### Exemptions

`test_exemptions.py` has, for each row, a record that the earlier checker accepted and this one fails.

| Before | Now |
| --- | --- |
| Two faulty relays during a controller outage exempted every stream's delay | Only a stream whose recorded primary and standby are both absent |
| Any partition, and any fault of a controller or store member, exempted all write delay | The time counts unless no majority or fence is possible, or the client chose a controller that cannot serve. Elections are subtracted; at first they restarted the measurement, and only 849 writes of a run were examined instead of 2,002. |
| A partition's type named the roles that it exempted | Its links decide, for each node and stream. A relay that loses only the controllers may cost no frame. |
| Intermittent faults were skipped on several workers, and during any relay fault or partition | They are skipped only if the verdict has no path. Relays count wrong canaries for all workers together, so a worker is named only by its quarantine. |
| A partition with workers excused any quarantine; any pause excused those since its start, for twice its length | Only on the cut link; only held-back wrong answers, after the delay has ended |
| An unconfirmed end needed any controller fault near the exit | An outage must cover the whole wait |
| `P5 load` allowed 80% | The documented limit, 78.5%. The product has no setting for it, so the recorder reads docs/design/admission.md. |

New exemptions, each from a documented limit: audit records on a full disk; `force-black` time for an administrator without both
paths, or while a removed relay is still in the rosters; the canaries of added relays in `P5 refusals`.

A review found three exemptions that were still too broad. All three reused a set that was built for another question: a placement
without its order, "any controller has a fault", and "impaired". The earlier checker accepted 14 new records in `test_exemptions.py` that
this one fails.

| Before | Now |
| --- | --- |
| A standby's full disk exempted the missing audit records of a healthy primary | Only a relay that may have emitted the frame counts: that of the preceding record, a primary listed since, or the standby after their fault. The listed primary alone would not do, because no leader lists a failover during a controller outage. |
| One faulty or unreachable controller counted as none for `force-black time`, and kept a removed relay in the rosters | Every controller must be cut off from the administrator or unable to write. Writes involve no leader, so an election is not exempt. The rosters depend on the controllers alone, not on the administrator's links. |
| A relay that was cut off from one worker or one follower, or had restarted, could not be assigned | It must be down, or lack the recorded leader or a majority. A cut from one follower also counted as an outage of all controllers, so that term had to be narrowed too. |

The eight synthetic-frame records of the fixed product (the seven above, and 25 s of `--cpu-shortage`) have the same violations as
before. In the seven, the exempt time without an assignment fell by 3 to 14 s each, and 6 more `force-black` commands are timed. One frame
lost the exemption for a full disk; it was forced to black while retained. A stream's *own* relay still counts as absent during
such an outage if a partition impairs it in any way.

## Release 0.3.0

Five trials of 240 s on 386c895, each on its own 8-core virtual machine. None had a leak or a lost write.

| Mode | Violations | Outcome |
| --- | --- | --- |
| `witness` | None | |
| `checker` | P2 delay: a p99 of 27.7 s | Streams lost both relays during a controller outage. That is now a known limit, and the check exempts it. The exemption covers every stream in that period, which is too broad. |
| `witness` with the opaque transform | A subscriber did not exit | A fault of the recorder, since fixed |
| Pictures | 18 of 18 frames black under a tolerated fault | The canaries of 12 workers saturated the machine, and only one frame was visible, so this trial says nothing about leaks. The check now uses fewer nodes and a `detection_height` of 270. |
| `--cpu-shortage` | 161 late visible frames, 5 false quarantines by starved relays, and 18 black frames as the controllers returned | Open |

Four runs of 30 minutes (`checker`, `witness`, opaque and pictures) were started on 1fd4ae0. Their machines were released before
the verdicts had been read, so they count for nothing, and must be repeated.

## Result for release 0.2.0

Commit `810810f`, two runs of 30 minutes with new random seeds, each on its own 8-core AMD EPYC virtual machine, with 1.7% and
1.2% of steal time. **Both pass every check, but `witness` leaked 11 frames** in the way that its documentation states.

| | Default | `--extended --verifier witness` |
| --- | --- | --- |
| Seed | 3537295012 | 3106360186 |
| Faults of nodes | 435 | 410, and 94 times force-black |
| Outputs; black ones | 1,154,480; 81,736 | 1,097,870; 88,737 |
| P1: wrong frames | 0 | **11** with one skipped face; no other |
| P2 order: missing or reordered; client errors | 0; 0 | 0; 0 |
| P2 delay, p99 with both clients | 139.7 ms | 139.5 ms |
| P2 deadline: late at the relay | 0 of 863,920 | 0 of 791,210 |
| P3: latest frame after a failed canary | 218 ms, 172 workers | 108 ms, 103 workers; 16 intermittent ones pass |
| False quarantines, counted on each controller | 0 of 1,056 | 0 of 773 |
| P4: acknowledged writes; lost | 31,882; 0 | 30,998, and 3,425 competing ones; 0 |
| P5: refusals; admissions above the limit; refusals below it | 1,374; 0; 0 of 499 | 1,341; 0; 0 of 497 |
| P5: wrong stream counts | 0 of 1,829 | 0 of 1,908 |
| P5: black on existing streams in surges | 0 of 88,859 | 0 of 74,390 |
| Admissions that ended with `UNAVAILABLE` | 30, in one outage | 0 |
| Black under tolerated faults | 0 of 417,922 | 0 of 427,289 |
| Black for each moved stream: kill, pause, partition | 0, 2.0, 2.4 | 0, 1.7, 2.4 |
| Black in relay drains; on other streams in relay faults | 0 of 12,309; 0 of 54,920 | 0 of 76,424; 0 of 31,006 |
| Moves without a majority of controllers | 0 in 10 faults | 0 in 6 faults |
| The probe stream after the faults | Admitted | Admitted |

Four faults made workers in several failure domains skip faces. At least 8 of the leaks came within 0.3 s after all 12 did.
In the outage, two controllers restarted while the store had no quorum for 16 s, so no relay was ready for about 19 s.
The random faults may not meet the conditions of the three bugs below, so their reproductions are the evidence for the fixes.
`--cpu-shortage` was last run on `b9f8531`, where it failed P3 once.

## The run that found three bugs

Commit `b9f8531`, two runs of 30 minutes with new random seeds, each on its own 8-core AMD EPYC virtual machine, with 0.5% and
2.1% of steal time. **Both fail.** The product was fixed, and no check was changed.

| | Default | `--extended --verifier witness` |
| --- | --- | --- |
| Seed | 1357886862 | 1162287251 |
| Faults of nodes | 435 | 417, and 99 times force-black |
| Outputs; black ones | 1,138,601; 65,898 | 1,098,836; 75,037 |
| P1: wrong frames | 0 | **1**, which also fails `P4 versions` |
| P2 order: missing or reordered; client errors | 0; 0 | 0; 0 |
| P2 delay, p99 with both clients | 139.6 ms | 102.6 ms |
| P2 deadline: late at the relay | 0 of 867,915 | 0 of 774,490 |
| P3: latest frame after a failed canary | 100 ms, 173 workers | 135 ms, 121 workers; 12 intermittent ones pass |
| False quarantines, counted on each controller | **22 of 937**, in one episode | 0 of 646 |
| P4: acknowledged writes; lost | 31,907; 0 | 31,090, and 3,373 competing ones; 0 |
| P5: refusals; admissions above the limit; refusals below it | 1,267; 0; 0 of 508 | 1,335; 0; 0 of 669 |
| P5: wrong stream counts | **4 of 1,845**, in two episodes | 0 of 1,806 |
| P5: black on existing streams in surges | 0 of 79,849 | 0 of 104,407 |
| Black under tolerated faults | 0 of 455,625 | 0 of 451,983 |
| Black for each moved stream: kill, pause, partition | 0, 1.8, 2.9 | 0, 1.9, 2.2 |
| Black in relay drains; on other streams in relay faults | 0 of 13,494; 0 of 39,042 | 0 of 45,802; 0 of 34,373 |
| Moves without a majority of controllers | 0 in 10 faults | 0 in 15 faults |
| The probe stream after the faults | Admitted | Admitted |

The two checks that fail in the default run are new; it passes all those that `0f5b17e` passed. Each failure was then reproduced
on the same binary, without random faults.

| Failure | Cause | Reproduction | On `810810f` |
| --- | --- | --- | --- |
| `witness` showed a stranger, 0.2 s after all 12 workers began to use a wrong reference | The creator had deleted their face, so no decoy had to stay visible. Two workers both used another creator's face, and that person was in the frame. The manual said that decoys reject a wrong reference. | A creator without a face, whose frames show a second, live creator; `wrong_reference` on all workers. 5, 0 and 1 frames leak | Such a creator has a [random reference](witness.md#a-creator-without-a-face). 0 leaks in 3 trials |
| Two controllers quarantined the whole pool for 1.1 s, which blanked every stream | Controllers infer the age of evidence from gaps in its arrival. Reports from the start of their own partition opened the 400 ms backlog interval. Two relays' 5 s of timeouts came 430 ms later: after that interval, but before the 750 ms that open a new one | Partition two controllers, and two relays 0.45 s later; heal in that order after 4 s. A gap of 0.5 s gives 7, 8 and 6 quarantines; 0.2 s and 1 s give none | A gap of 250 ms reopens the interval. 0 quarantines in 9 trials, with gaps from 0.1 to 1 s |
| The leader counted 4 ended streams for 10 s, and later 1 | A resumed relay reports as active the streams that moved and ended during its pause. The leader adopts any active stream, even one whose end it knows | Pause a relay until 5 s after its streams have ended. 3 of 12 streams return for 10 s, in 3 of 3 trials | The leader adopts no finished stream. 0 in 3 trials, and in 3 with a change of leader |

## Checks that were missing

We compared the documents with the checker again. Each new check has a test with a record that fails it.

| The checker would have accepted | New check | Failed on a real cluster |
| --- | --- | --- |
| A leader that refuses every surge, or never frees capacity | P5 refusals, P5 accounting | Accounting, above |
| A publisher that fails before its first frame, with any error | admission error | No |
| Quarantines of healthy workers | false quarantine | Above. Also on `a1389c2`, where reports waited behind a delayed hello: 5 of 5 trials before `20215fe`, 0 of 5 after |
| Late results while several workers are slow, which `P2 delay` exempts | P2 deadline | No |
| A wrong input hash, size of a black frame, or blame on the publisher | P1 binding, black dimensions, black reason | No |
| Repeated or decreasing stream IDs; two leaders of one term | stream IDs, one leader | No |
| Moves while no relay can work | futile moves | 22 streams in 2 of 3 faults on `17f1ab6` |
| Anything on a relay that lacks CPU time | `--cpu-shortage` | P3, below |

### Relays that lack CPU time

The first version of `--cpu-shortage` passed on `9301e32`, which had a known slow quarantine: too few slow workers met a shortage
of all relays. The mode now draws more slow and stalled workers. To check the fix, we kept all four relays short for 18 s in each
of 12 settings, while one worker at a time was slow or stalled for 5.5 s. The table counts faults with a frame over 2 s after a canary.

| Relays run for | `9301e32`, shared | `6bfe53b`, shared | `11628ab` | Black on `11628ab` |
| --- | --- | --- | --- | --- |
| 9 of 30 ms, 6 of 60 ms, 36 of 120 ms | 5 of 9 | 0 | 0 | 0.1 to 0.3% |
| 30 of 60 ms, 84 of 120 ms, 175 of 250 ms | 0 of 9 | 0 | 0 | 0.1 to 0.4% |
| 25 or 75 of 250 ms, 150 of 500 ms | 7 of 9 | 2 | **3** | 57 to 93% |
| 10%, 3.4% or 1.4% of one core, each | 3 of 9 | 0 | 0 | 0, 0 and 79% |

The remaining cases were a stated limit of that release, and `P3` still failed on them. No healthy worker was
quarantined in these runs, yet `6bfe53b` did that with frames of 0.5 MB in `test_relay_overload.py`. Our frames are too small to show it.

### Runs before the final ones

| Commit | Seed | Options, scale | Seconds | Faults | Failed checks |
| --- | --- | --- | --- | --- | --- |
| `17f1ab6` | 2130349233 | | 600 | 138 | None then; futile moves, when that check was added |
| `9301e32` | 1874823535 | Shortage, 0.4, shared | 270 | 108 | Other streams: the check was wrong, and counted the next shortage |
| `9301e32` | 2580545521 | Shortage | 600 | 149 | None |
| `a1389c2` | 2750608368 | Extended, only controller and store faults, 0.2, shared | 170 | 46 | Futile moves: 1 stream that was forced to black, in 9 faults |
| `a1389c2` | 3036663466 | Extended | 720 | 164 | False quarantine, 1 of 167 |
| `dc242f2` | 340567018 | As 2750608368 | 170 | 43 | None |
| `dc242f2` | 290454828 | Shortage, extended | 600 | 139 | None; P3 reached 1.5 s |
| `20215fe` | 703537700 | Extended, `witness`, 0.4 | 540 | 208 | None, but **7 frames leaked**, as documented, within 0.2 s after 6 or 12 workers began to skip faces |
| `b9f8531` | 2156055320 | Shortage, extended | 900 | 218 | **P3**, 1 of 86: 3.1 s, while all relays ran for 4 of every 120 ms, which is the stated limit |

## The first result

Commit `0f5b17e`, two runs of 30 minutes, each on its own 8-core AMD EPYC virtual machine with 1 to 1.5% of steal time. The
cluster had 4 cores, and the clients and the recorder had the other 4. **Both pass every check.** The first repeats the seed,
workload, faults and limits of the run that failed on `78d3b8d`, with a recorder that paces its streams correctly. The second seed was drawn from `/dev/urandom`.

| | `78d3b8d`, 4 shared cores | `0f5b17e` | `0f5b17e`, `--extended --verifier witness` |
| --- | --- | --- | --- |
| Seed | 1338240287 | 1338240287 | 3984203264 |
| Faults of nodes | 436 | 433 | 398, and 98 times force-black |
| Outputs; black ones | 1,157,974; 41,546 | 1,148,308; 36,690 | 1,093,610; 58,332 |
| P1, P2 order: wrong, missing or reordered | 0 | 0 | 0 |
| P2 delay, p99 with both clients | 140.0 ms | 70.1 ms | 139.9 ms |
| P3: latest frame after a failed canary | **2,656 ms**, 139 workers | 132 ms, 139 workers | 76 ms, 75 workers; 19 intermittent ones pass |
| P4: acknowledged writes; lost or stale | 32,187; 0 | 33,841; 0 | 30,215, and 3,227 competing ones; 0 |
| P5: refusals; admissions above the limit | 1,096; 0 | 1,161; 0 | 1,106; 0 |
| P5: black on existing streams in surges | **603 of 113,288** | 0 of 101,878 | 0 of 90,208 |
| Black under tolerated faults (limit 0.1%) | **925 of 495,161** | 63 of 491,437 | 0 of 475,823 |
| Black for each moved stream: kill, pause, partition | | 0, 2.0, 3.0 | 0, 1.0, 2.3 |
| Black in relay drains | | 0 of 26,418 | 0 of 53,812 |
| Black on other streams in relay faults | | 1 of 53,556 | 26 of 40,339 |
| Outputs that match an audit record | | 1,148,182 | 1,093,380 |

The black totals include outages that the guarantees allow, such as all workers or two controllers, and in the last column
forced frames. A p99 near 140 ms means that over 1% of the frames waited for their deadline; the check exempts no outage of
relays or controllers.

The 63 and the 26 black frames are the first frames of 7 subscriptions that began while a controller was paused. The lookup
waited for a timeout or an election, and a relay retains only 500 ms. No relay emitted a black frame under a tolerated fault,
except on streams whose own publisher had been paused.

Two runs of 19 minutes followed on the same binary:

- `--extended` with `checker`, seed 2232915623, 280 faults: every check passes, with 0 of 183,241 black under tolerated faults.
- **The recorder of `0f5df00` on 4 shared cores**, seed 1338240287, 276 faults: P3 and both black ratios now pass (89 ms; 70 of
  311,276; 53 of 61,518), but **the p99 of existing streams in surges is 152 ms, and the limit is 150**. That figure includes the
  recorder, which sent 2,107 inputs over 40 ms late. The record cannot show how much of it is the product's.

## The unexplained bursts

The run on `78d3b8d` left four bursts of 20 to 46 black frames unexplained, all in surges. We guessed that the nodes lacked CPU
time while a surge started 35 client processes. **That was wrong.** With the nodes on cores of their own, 30% busy, and a
real-time process on each core that saw no stall, the bursts got larger: 120 black frames in 200 s on one machine, and 326 on
another, which also had 10% of steal time in them. The audit log gave
the reason `deadline` for all, and the metrics showed queues on every worker.

The record's own input times showed the trigger. The recorder was one Python process, at 80% of a core. In a surge its threads
waited up to 300 ms for the interpreter lock, and then every stream caught up at once, at up to 136% of the pool's capacity. The
product amplified that: one interval of 100 ms with 35 frames too many, which is 30 ms of queue, led to 283 hedges and 157
retries on 917 first attempts, and to 46 black frames. The old record had no audit log, so we infer the same cause for its bursts.

| Change | By itself |
| --- | --- |
| Nodes and clients on separate cores | Nothing; see above |
| One recorder process for each stream (`298fc93`) | On the unchanged product, 0 black frames on existing streams in surges, of 54,465 and 46,646 |
| The product's changes, among them no hedges into a backlog of the whole pool (`40dc2e8`) | With the old recorder on shared cores, 0.086% black on existing streams instead of 0.53%, or of 0.16% without the unrelated benchmark. We did not run that commit alone |
| 4 cores for the clients instead of 3 | Tolerated faults fell from 0.108% to 0, with another seed and commit. A client needs 38 ms of CPU time to start, so a surge saturated 3 cores for 1.5 s, and subscribers arrived after the relay's retention |

We did not take the easier way of holding a stream's frames until its subscriber is ready, because that would have hidden the
election delay below.

## What the check found in the product

| Finding | Evidence | Outcome |
| --- | --- | --- |
| Frames that a partition held reached a quarantined worker when it ended | P3 three times, up to 5.4 s. They also cost 6 to 17 frames on other relays | Fixed in `ce58a9a` |
| A 409 named an outdated version as the current one | Version 36, in a request that began after version 56 was acknowledged | Fixed in `b096e08` |
| A leader that was cut off from all nodes told subscribers that live streams did not exist | 204 such answers in 7 s; 3 subscribers lost 160 frames each | Fixed in `286a94f` |
| A stalled worker with 80 ms of service time refused every canary as overloaded, and was never quarantined | 194 canaries and 12 late frames in 4.7 s | Fixed in `286a94f`; not run again with that service time |
| A new subscription waits for an election, and loses the frames beyond the retention | 28 to 43 frames for each of 4 subscribers | Stated in [guarantees.md](../docs/design/guarantees.md#what-failures-cost) |
| A subscriber that finds no leader for 10 s exits with `UNAVAILABLE` | 3 of 1,355 streams, with faults 3.3 times as frequent | It waits 60 s since `022462e`; no later run had such an exit |
| `witness` leaked 2 frames while all 12 workers skipped faces | Each equals the correct output except for one face | As [verifiers.md](../docs/design/verifiers.md#witness) states; counted, not failed |
| When two controllers fail, relays notice it up to 90 ms apart, and streams move between them in vain | 46 moves; `no_face` from 0.7 s on instead of 1.5 s | The moves were fixed in `022462e` and `b3ada11` |

## Other runs before the first result

"Scale" is `--time-scale`: 0.3 means faults 3.3 times as frequent. No run lost a write, and the only wrong frames are the two
leaks of `witness`. "Shared" is a 32-core machine that also ran builds, so its black ratios mean little.

| Commit | Seed | Options, scale | Seconds | Client cores | Faults | Failed checks |
| --- | --- | --- | --- | --- | --- | --- |
| `0f5df00` | 1338240287 | Old recorder | 210, stopped | 3 | 50 | Tolerated 0.22%; P5 existing 0.90% |
| `0f5df00` | 223728914 | Old recorder | 210, stopped | 3 | 54 | Tolerated 0.99%; P5 existing 3.3%; P2 delay 166 ms |
| `0f5df00` | 1338240287 | | 900 | 3 | 218 | P3, three times |
| `0f5df00` | 223728914 | | 620, stopped | 3 | 130 | Liveness: an outgoing connection took a restarted store member's port for 112 s. That host's ephemeral ports start at 16384; clusters now avoid that range |
| `2153db4` | 31001 | Extended | 600 | 3 | 129 | Tolerated 0.108% (late subscribers); the 409 |
| `5846079` | 41001 | Extended, `witness` | 600 | 3 | 137 | Tolerated 0.105% (an election); relay drain 0.108% (late subscribers); the 409 |
| `5846079` | 51001 | Extended, 12 streams, 0.15 | 240 | Shared | | None |
| `09bf6a6` | 52001 | Extended | 600 | 4 | 131 | None |
| `43c8030` | 61001 | Extended, 0.3 | 600 | 4 | 272 | Tolerated 0.45% (the leader that was cut off) |
| `663a44e` | 1338240287 | | Void | 4 | | We started it twice in one directory, which destroyed its record |
| `663a44e` | 53001 | Extended, 6 streams, 0.15 | 150 | Shared | | P3 (the stalled worker); both black ratios, as 80 ms of service time leave no time for a retry |
| `30dd0ae` | 81001 | Extended, `witness` | 600 | 4 | 143 | Audit, 9 frames: the check was wrong |
| `30dd0ae` | 1338240287 | | 900 | 4 | 220 | None |
| `0f5df00` and `dd220b7`, mixed at random | 54001 | Extended, 16 streams, 0.25 | 300 | Shared | | The 409; 0.16% on other streams in relay faults, not diagnosed |
| `8f452a3` | 101001 | Extended, 0.5 | 600 | 4 | 210 | None |
| `aa8b167` | 111001 | Extended, 0.3 | 840 | 4 | 363 | P2 order: 1 subscriber found no leader |
| `bf6b7c3` | 121001 | Extended, `witness`, 0.3 | 480 | 4 | 220 | P2 order: 2 subscribers found no leader. P4 frames: the 2 leaks |

Trials of up to 30 s on the shared machine are not listed; one of them first showed the 409. Before the run on `78d3b8d`, a 20 s
trial failed P2 delay and both black ratios, and a long run was stopped after 2 minutes because an unrelated benchmark used its
cores. That benchmark also caused 685 of the 925 black frames, and 99 more came from a returning controller that put every worker
on probation (fixed in `a4588c7`).

## Changes to the check

No limit, rate, seed or fault mix of the original check changed. Each replacement had a separate model review.

- **The recorder's pacing**, as above. The checker now counts inputs that are over 40 ms late: 0 and 11 in the final runs.
- **Black outputs without an audit record.** The first version excused them near a relay fault or after 500 ms. Streams also move
  while two controllers are down. It now excuses as many as the subscriber reports as `not_retained`.
- **The leak of `witness`.** The first version excused any output with one or two visible faces, but reported the leak of a
  creator's deleted face under P4. It now needs the correct output with exactly one unprocessed tile.
- **Retained frames and force-black.** The override also discards retained output, so a late subscriber gets black for a frame with
  a verified record. The audit check now accepts that, if the record precedes the override's effect.
- **The probe stream.** The short run's pool is sometimes full without it. Its refusal is accepted if live streams explain the load.

Two exemptions came with the new checks, and had no separate review. `P2 delay` omits periods of CPU shortage, which no other mode
has. `futile moves` omits a stream without a verified frame, because the guarantees exempt a relay that dispatches almost nothing.

## Review of the exemptions

A model that wrote neither the product nor the first check reviewed every exemption against the promises' own terms.

| Exemption | Decision |
| --- | --- |
| A skipped face under `witness` | Removed. P1 has no exception. The stand-in's checker now hides the votes, so the check also runs the opaque plugin. |
| The input hash under `witness` | Removed. The audit log records the hash of the frame as published. |
| An override had 1 s, which restarted after every fault of a controller, store member or relay | Removed. It hid that `force-black` succeeded without a leader and did nothing; the short run failed on that at once. It is no longer a speed check either. |
| `force-black` skipped frame 0 and streams with a disrupted client | Removed |
| Two faulty controllers excused black frames, relay faults and capacity loss | Removed. The check even required black frames there. |
| P3 skipped a worker that got no canary, and started at the sample after the canary | Removed. A relay that never probed would have passed. |
| `futile moves` skipped a stream without a verified frame | Removed |
| `UNAVAILABLE` was accepted if any part of a 10 s request touched an outage | The failure itself must now be within 5 s of it |
| Several faulty workers excused the next 18 s | 8 s, since quarantines no longer double |
| `P2 deadline` omits faulty relays, and `P2 delay` a CPU shortage | Kept, because a stopped process emits nothing. `P2 late visible` now requires black there. |
| `P2 delay` omits two or more faulty workers of 12 | Kept: these are the promise's terms |
| 0.1% of black frames where the documents say none | Kept for the host's stalls. The counts are printed. |
| The last 0.25 s of a killed relay's audit records; `not_retained` frames | Kept as documented. They excuse no output from P1. |

New exemptions, each from a documented limit: a verdict that a partition delayed; a cut-off relay's own quarantines, which the old check
could not see; a publisher's unconfirmed end during an outage, with its output still complete; and `P5 load` follows the new limit of 80%.

A trial then failed `P2 delay` with a p99 of 28 s. Two of four relays had exited during a controller outage, and five streams that had
both relays there stalled for 42 s. Only a controller can name a third relay, so this is a limit of P2, in 0.2.0 too, whose check had no
outage that long. It is now documented, and the check omits exactly that combination and prints how many frames were over 1 s late.

Kernel packet drops found what the simulated and in-process partitions could not. After a partition of 19 s, TCP's backoff kept two
relays from the controllers for 8 s more, so the lease group was too small for the next outage and one relay was black for 3 s. Those
connections are now replaced after 3 s without an acknowledgment.

## Not checked

- Partitions between clients and controllers, or among store members.
- Relays that share a failure domain, and with pictures, workers of unequal speed.
- Power loss and clock drift. All nodes share one host.
- Synthetic frames over 100 KB, and more than about 36 streams.
- That a relay which lacks CPU time keeps its oldest streams intact.
- A client that abuses a valid token, the picture policy `strangers`, and backup and restore under random faults.
- The seed fixes each role's faults but not their interleaving, so a run cannot be replayed exactly.
