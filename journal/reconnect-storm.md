# Admitting a reconnect storm

It continues `handshake-livelock.md`, `controller-cost.md` and `stream-record.md`.

## The problem

A controller was one thread, and TLS handshakes took half of it. A client that heard nothing for 500 ms opened a connection to the next controller and sent its request again, and an abandoned
connection still completed its handshake and delivered its request. So a slow controller got three times the handshakes and 2.3 to 30 leader requests for each stream, and admitted less the more it was asked.

## Measuring

`bench/measure_storm.py` runs `bench` as one process for the cluster and a dozen for the load, on loopback addresses, because one process may hold only 20,000 sockets. A start counts when its first verified frame arrives.

**The load generator is the limit.** A publisher needs three TLS handshakes: a controller, its primary and its standby. OpenSSL 3.0 decodes and verifies the certificate anew for each, and libcrypto and malloc were
over half of the generator's profile. At 2,000 starts a second on 32 hardware threads, the generator took 10.3 cores and the relays 11.8, of which 100 idle relays take about 4. Offering more only starved every process. So stream groups got
`publishes = false`: such a session stops at its grant, which still includes its own TLS connection, the committed record and the installation on two relays.

A wrong guess: cores reserved with `taskset` on a machine with a load average of 100 to 175 gave 300 starts a second with either build. Only an idle machine separates them.

## Decisions

### Where handshakes run

| Option | Verdict |
| --- | --- |
| Only `SSL_do_handshake` in a thread pool | Accepting, polling, reading and closing stay on the deciding thread. The kernel was 31% of a controller's profile. Not built. |
| Every connection on a frontend thread, with messages passed on | A lease request would wait behind handshakes. Not built. |
| A second port for clients | Clients of 02fe6bb and every configuration know one address. |
| **Frontend threads accept everything; a node's connection moves to the main loop after its handshake** | One move constructor and 30 lines in `Channel`. The simulator runs the same `ClientFrontend` on its one thread. |

A follower tells the leader which credential it has checked, so the leader's loop checks no token. The frontends have a nice value of 5, so that on a shared core a handshake is completed only if there is time to decide on it.

Certificates were already P-256 with X25519. Ed25519 verifies more slowly on the client, and session resumption does not help a phone's first connection, so neither was tried.

### One queue

Before, every request went straight to the store's queues, and a follower without a leader refused at once. Now 512 requests are in progress, and the rest wait in `AdmissionQueue`, where a disconnected client's request can still be dropped.
A limit that counted every unanswered request would let a few hundred successors that wait for a lease block all admissions, so a request counts for 500 ms only.

To keep a queued client from moving on, the controller sends `is_pending`. Polling on the open connection would have needed no new field, but 14,000 clients that wait through an election and poll five times a second are 70,000 requests a second. The main loop sends these notices, not
the frontend, so that a controller that has lost its leader or hangs stops sending them.

A client sends its request when a handshake completes, on the first one that does, and closes the others. The server polls for that close before it computes a ServerHello. Closing the connection of a *sent* request after 500 ms was rejected: with controllers that run a tenth of the time, every answer is a late one.
So a second copy exists only after 500 ms of real silence.

Each controller keeps an idle connection to the others, so that forwarding to a new leader needs no handshake in the middle of its clients'.

A faster takeover when the leader's port refuses connections was rejected. `is_sole_leader()` relies on the 1.4 s, and a firewall can refuse too.

### Placement

Two random choices for each stream would send a batch of 64 grants to about 72 of 100 relays, with two writes and three reads for each, on the leader and nearly as many on each follower. Up to 64 consecutive streams now share a sample of 16 relays, each of which is the less loaded of two random ones.
The ranking within the sample is the old one, so a cluster of up to 16 relays places exactly as before. If no relay of the sample is suitable, all are searched, which keeps refusals exact; a cluster whose relays are all busy or full therefore still pays for that scan.
With 60 relays and 20 streams each, no relay is more than 2 from the mean.

A relay keeps each worker's rank and adjusts it when a relay joins or leaves. It still sorts all workers after each change.

### Lookups

| Option | Verdict |
| --- | --- |
| The relays that subscribe to the record, as during elections before | No order, no generation, and a successor's or a former relay among them |
| The leader replicates its table | A restarted follower needs 8 MB from the leader, and has nothing during an election. |
| **Each relay reports its placements to every controller** | About 150 bytes in a write that the relay makes anyway, to subscribe to the face |

A new subscriber's lookup on a follower still reads the record through consensus, because it cannot recognize an outdated stream.

The Python subscriber's first version computed `wait_ms` before its handshake. A stream that started during the handshake then counted as older than the wait, and its first frames were skipped silently, in 4 of 24 runs of its test. It now sends when the handshake is complete: 0 of 40.

### A grant whose opening crosses its closure

The closing write used to say `is_unopened`, and a second write took that back. Now the first says `is_opening_unknown`, and the second sets `is_unopened` once both relays have confirmed the release without an opening, and the leader is still the only one.
Withdrawing the relays' permit before the first write would save the second, but a paused leader's write could commit after its successor had shown the stream. Without the second write, the stream is reported as skipped: a false alarm instead of a silent miss.
`tests/model/unopened_grant.pml` checks these rules, in 2,474 states, and each of its 8 weakened variants fails. It needs the rule that a restart of either relay counts as a possible
opening. I suspected that the code had it only for the primary, but a test passed unchanged: the leader replaces a standby that disconnects, which counts too.

### Records of deleted creators

Deleting the key would let the ticket of a replaced stream resume as an unrecorded grant, and versions would restart at 0. The record shrinks to its newest ID instead, as a face leaves a tombstone.

## Results

An idle virtual machine with 32 AMD EPYC hardware threads, 100 relays, 40 workers, storms of 4 s and 50 face writes a second. Each figure is one run, so differences of 10% mean nothing. "Before" has the new lookups and nothing else of this entry.
The host kept the machine waiting for up to 36 s in all during three runs, among them those with a killed leader at 4,000 a second. Rates are of the storm's last 3 s.

Grants, of which 2% go on to publish:

| Offered each second | Build | Grants a second | Unserved after 10 s | p99 admission, s | Leader's loop; all controllers, µs a grant | p99 write, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 8,000 | Before | 2,007 | 38% | 9.2 | 461; 1,368 | 1,073 |
| | Frontends, queue, client and registry changes; every relay is searched | 2,917 / 2,658 | 0 | 6.7 / 6.6 | 232 / 221; 1,982 / 2,026 | 212 / 279 |
| | With the sample of 16 | 3,240 / 2,902 | 0 | 4.6 / 5.8 | 171 / 187; 1,585 / 1,824 | 163 / 200 |
| 6,000 | All | 3,395 | 0 | 2.7 | 170; 1,380 | 108 |
| 4,000, leader killed | Before | 640 | 36% | 10.0 | 954; 2,101 | 2,949 |
| | All | 1,494 | 0 | 2.2 | 201; 1,574 | 177 |
| 2,000, leader killed | All | 1,970 | 0 | 1.8 | 201; 1,453 | 54 |
| 300, controllers run 10 ms of every 100 | All | 187 | 0 | 3.3 | 565; 3,183 | 819 |

Once the arrivals had stopped, and with them the generator's new connections, up to 4,900 were granted in a second. The leader's loop would be full at about 5,800.

With one core for each controller:

| Offered each second | Build | Grants a second | `force-black`, ms | p99 write, ms | The generator's own p99 lag, ms |
| --- | --- | --- | --- | --- | --- |
| 1,500 | All | 1,502 | 63 | 35 | 2 |
| 3,000 | All | 2,581 | 167 | 150 | 2 |
| 9,000 | All | 1,692, and 1,470 to 2,400 in each of the first 10 s | 285 | 2,589 | 1,171 |
| 9,000 | Frontends at nice 0 | 713 | 650 | 2,228 | 1,057 |
| 9,000 | Before | 1,728, falling to 620 | 96 | 2,007 | 1,049 |

So three times the limit keeps 66% of the goodput, not 90%. The generator was saturated there too: it answers handshakes late, its face writes share its threads, and 60% of the running streams' frames were late. I have not separated its share from the controllers'. The delay of leases was not measured; no frame was black for lack of one.

Whole starts, counted at the first verified frame. "Frontends" is the build with the frontends, the queue and the client changes alone.

| | Before | Frontends | All |
| --- | --- | --- | --- |
| Starts a second, of 4,000 offered | 1,856 | 1,961 | |
| Of 2,000 offered | | | 1,692 |
| p99 admission at 4,000, s; with the leader killed | 10.0; 10.0 | 3.5; 3.9 | |
| Leader requests for each start at 4,000 | 2.3 | 1.01 | |
| 4,000 streams on 20 relays visible after a restart of every node, s | 4.9 | 4.5 | 4.5 |
| 1,000 a second while controllers run a tenth of the time: starts a second; leader requests for each | 24; 30 | 72; 17 | |

The restart needed none of this work: the 14 s of an earlier measurement came from a saturated generator, or from before the stream record. In a local run of the last row's fault, nearly all refusals were for a late renewal of the term, so admissions now wait for it.
The script counts leader requests only until the end of the load, so its figure is too low when grants come later; it was 0.98 to 1.02 in the runs that ended in time or nearly so.

`scenarios/extra/reconnect_storm_one_host.toml` passed, with no blank, a p99 admission of 69 ms and a p99 write of 28 ms.

The frontends, the queue and the client's changes were not measured apart from each other, nor were the registry's changes, the spare connections, the limit of 4,096 handshakes or the relay's incremental ranks.

Of simulator seeds 13 to 600, ten failed, on two builds. Six are a successor that waits up to 7.9 s for its confirmation (144, 290, 291, 454, 481, 585); four of those six fail without these changes too. Two fill the pool after a loss of workers (23, 134).
Seed 104 is not ready after 90 s, as before, and in 178 a stream stays shed without controllers. Seeds 114 and 207 pass, without a change that was aimed at them.

## The second pass: where the time goes

### The roofline of one start

On an idle Emerald Rapids core, with everything in the CPU cache:

| Term | µs | Of which arithmetic |
| --- | --- | --- |
| A server's handshake | 213 | About 105: two X25519 operations and a signature |
| A client's handshake | 573 | About 235: two X25519 operations and two verifications. OpenSSL 3.0's certificate decoder is 28% of the instructions. |
| Three of each | 2,360 | 1,020 |

At 8,000 a second, 32 hardware threads have 4,000 µs for each start, and a thread whose sibling is busy is slower than an idle core. So the handshakes alone nearly fill one machine, before 12 face loads and the kernel.
Measured there, a stream costs the generator 6.9 ms. One machine can therefore only show the controllers' cost, and the rate needs many hosts.

The leader's loop is the one serial term: 125 µs at most. It ran about 400,000 instructions for each start, in a flat profile: callgrind on the simulator showed 23% in `malloc` and `free`, and 80,000 in three calls of `HMAC()`.
On the hosts no function had over 6% of the samples, and the largest ones were cache misses and page faults.

### Changes

| Change | Gain by itself |
| --- | --- |
| **Up to 2,000 running requests instead of 512 or the adaptive limit** | From 2,100 to 5,300 starts a second in `reconnect_storm.toml`, on different hosts; see below |
| An OpenSSL library context for each thread | Four threads, µs for a handshake: the server from 293 to 220, the client from 812 to 594. One `SSL_CTX` for each thread in a shared library context gave only 266 and 731. |
| mimalloc | The leader's loop took 185 µs for a grant with glibc's allocator preloaded (one run), and 143 to 164 with mimalloc. A client's handshake takes 10% less; jemalloc equals it there. |
| One HMAC context for each thread | Not measured alone |
| Three registry requests for a start instead of five; hash tables instead of trees; statuses of reserved streams without their assignment; fewer scans of waiting requests | Not measured alone |
| Finished shares a segment with the request, close_notify with the FIN, and two pure acknowledgments go | Not measured alone. The hosts' segment counts did not fall while they were overloaded. |

All but the first row together, three alternating runs on one machine at 8,000 offered grants a second:

| | Before | After |
| --- | --- | --- |
| Grants a second | 3,039 / 3,142 / 3,366 | 3,078 / 3,494 / 3,764 |
| The leader's loop, µs for each | 207 / 187 / 187 | 164 / 145 / 143 |
| Whole starts a second, of 3,000 offered; one run | 1,425 | 1,499 |

That machine had only 2 to 5 idle threads, and the leader's loop was half idle. These figures are not comparable with the earlier tables: the load now runs at nice 5, and CPU times are of the storm's last 3 s.
In the later build each load process also connects from its own loopback address, because 36,000 connections from 127.0.0.1 to one controller would exhaust the ephemeral ports.
With one core for each controller it gave 3,257 grants a second of 5,000 offered, and 3,038 of 12,000: 93%, where an earlier run had 66% with a saturated generator.

Rejected: huge pages for the controllers (`MIMALLOC_LARGE_OS_PAGES=1`) took the loop from 164 to 159 µs and from 143 to 129, and changed nothing in the scenario on many hosts.
A provider that hides OpenSSL's unused decoders would speed up mainly the generator, and OpenSSL 3.2 is reported to cache them; it was not built.

### A wrong turn: a limit that followed the loop's idle time

To keep iterations short for leases and overrides, I let the limit fall toward 256 while the loop had no idle time, and capped it at the starts of 200 ms. That is a trap: small batches cost more for each request, so the loop stays busy and the limit stays low.
Slow relays also hold their requests' slots. I took the unchanged rate for the CPU limit of slow hosts, and profiled twice more, before logging the limit and the idle time showed otherwise.

The question for many hosts: one machine cannot generate the load, so which of the round trips, the packets and the leader's loop limits controllers on hosts of their own? 40 hosts, 100 relays, 8,000 offered grants a second, in the order of the runs:

| Limit | Grants a second | p99 admission, s | p99 write, ms | Mean steal |
| --- | --- | --- | --- | --- |
| Adaptive; it was 700 to 1,050 | 5,600 | 1.8 | 167 | 9% |
| 2,000 | 7,500 | 0.36 | 196 | 9% |
| 2,000, with huge pages | 7,800 | 0.31 | 119 | 8% |
| 1,000, with huge pages and iterations of 4 ms | 5,400 | 1.9 | 211 | 10% |
| Adaptive | 4,100 | 4.3 | 245 | 13% |

So the lower limit did not even help the writes. What remains of it is a cap at the starts of 400 ms: with a fixed 2,000, the loads from a slow store time out (`RetryTimeFollowsTheQueue`).

### Every run of `reconnect_storm.toml`

None passed, and none had a wrong frame or a lost write. Each cluster had other hosts, except for the last two runs. Steal is the mean of the best 90% of the load hosts.

| Build | Controllers' cores | Steal | Starts a second | Refused | p50; p99 admission, s | p99 write, s | Blanks per million |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 4 | 7% | 2,000 | 2,590 | 3.2; 10 | 0.22 | 9,021 |
| Adaptive limit, mimalloc, TLS contexts, segments | 4 | 18% | 1,500 | 7,449 | 3.3; 9.9 | 9.5 | 16,975 |
| And the leader's other savings | 8 | 12% | 2,100 | 3,024 | 3.2; 10 | 2.3 | 22,186 |
| The final limit | 8 | 12% | 5,300 | 137 | 0.85; 4.3 | 0.48 | 29,884 |
| The same, with huge pages | 8 | 14% | 5,100 | 0 | 0.87; 4.0 | 2.6 | 27,726 |

In the fourth run the leader's loop was full, at about 170 µs for each start, including its work for 200 relays and 3,000 workers and about 11,000 standby replacements in the whole run. That run also had 1,356 overdue frames.
The blanks are on the worst hosts: the median one had 0 to 38 per million. The simulator runs the scenario's storm with a p99 admission of 18 ms at a tenth of its CPU costs, so no pacing or batch limit is below 8,000 a second.

[scale.md](../docs/results/scale.md#reconnect-storms) has five runs with 100 relays on 62 hosts. A sixth, of 8,000 grants a second without a fault, had a p99 of 1.3 s.

### The final build on one machine

It has the final limit, glibc's allocator and the cells. The machine was noisy: its threads waited 2.2 to 2.8 s a second for the host in the final build's runs, and 3.6, 4.9 and 0.03 s in those of the build before this pass. So the first row compares little.

| | Final build | Before |
| --- | --- | --- |
| Grants a second, of 8,000 offered | 1,771 / 1,212 / 805 | 1,457 / 1,431 / 3,077 |
| One core for each controller: of 4,000; of 12,000 | 3,286; 2,717 and 3,323; 2,681 | |
| `force-black` in those four runs, median ms | 145; 153 and 226; 248 | |
| Whole starts a second, of 2,000 | 923 | |
| Grants a second, of 300, while controllers run a tenth of the time | 0 | 187 in the first pass |

The goodput is 81 to 83%, against 93% with the adaptive limit and mimalloc on a quieter machine, and `force-black` was faster there, at 0.12 s. The generator lagged by 120 to 210 ms at 12,000. The last row is a regression or noise; I have not traced it.

## Left to do

- **Progress of throttled controllers**: bisect the last row above. `AdmissionProgressesWhileEveryControllerRunsATenthOfTheTime` passes in the simulator.
- Measure the goodput and `force-black` on a quiet machine, with limits of 512 and 2,000.
- **8,000 a second with 200 relays** needs a leader's loop that is a third cheaper on such hosts. No single term is large. Moving the nodes' sockets and TLS to another thread would take about 30% off it.
- With the leader killed at 8,000 a second, two controllers must take all handshakes and a backlog of 14,000, and the p99 is 6.3 s.
- Face writes and `force-black` take two to three times as long while the leader's loop is full, because each of their steps waits for one of its iterations.
- A start loads the face on six workers from each of its two relays. That, and 4 threads for 100 idle relays, are the cluster's largest costs on one machine.
- While controllers run a tenth of the time, 1,000 offered grants a second yield only 14. Their idle work for 100 relays probably takes most of their time.
- A successor waits for the leases of restarted controllers, also when every relay is connected and has closed its predecessor. The leader could ask all lease holders instead, with `ReleaseConfirmation`. That needs the Spin model first, as does `is_opening_unknown`.
- The Python client sends a request on every connection whose handshake completes, and ignores `is_authoritative`.
- The erasure of a deleted creator's streams is lost if every controller restarts within its delay.
- The simulator charges handshakes to the controller's one thread, so it underestimates a storm's rate.
