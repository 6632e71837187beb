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
The Spin model has no notion of unopened grants, so only unit tests and the simulator check this.

### Records of deleted creators

Deleting the key would let the ticket of a replaced stream resume as an unrecorded grant, and versions would restart at 0. The record shrinks to its newest ID instead, as a face leaves a tombstone.
