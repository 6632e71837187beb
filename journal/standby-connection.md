# A publisher connects to its standby in advance

## Problem

`relay_domain_loss` kills three of nine relays and allows one black frame for each of 200 moved streams (1,110 per
million). Real clusters gave 1,789 to 3,067, and the simulator 0. Four fifths of the blanks were `expired`: the frame
was older than the deadline when the publisher could resend it. The generator's lag was at most 12 ms, so the frames
were waiting for the move and not for a core.

A move began with a TLS handshake. Each event loop gives handshakes 1 ms of an iteration so that they cannot starve
frames. With 100 of them queued on a loop, the slowest frame arrived after 350 ms.

`store_outage` had the same cause. Its 7 to 34 blanks per million looked like a violation of "a store outage blanks
nothing", and the first suspect was the face client's retries against the controllers. But the scenario also kills a
relay at 20 s. In a copy with 600 streams, all 140 blanks were on moved streams, at 19.9 to 20.1 s; the other 14.8 s of
the outage had none.

## Options

| Option | Outcome |
| --- | --- |
| A larger handshake budget | Not built. The work stays in the move, and is taken from the frames of the standby's other streams. |
| TLS resumption | Not built. It keeps the key exchange and the TCP and TLS round trips, which a phone pays at 30 to 80 ms each. The client would also need a ticket from the standby, so a connection in advance anyway. |
| An idle connection to the standby | Chosen. |
| No probe on it when the current connection is lost | Chosen. |
| Replace standbys only after the moves | Rejected by the profile below. |
| Acknowledge every frame, so that fewer are dispatched twice | Not built: a system call for every frame, to save about 1.5 dispatches per moved stream. |

The connection costs a socket on each side and a ping every 4 s. A stream still has two handshakes, because the notice
of its end used to need one and now uses this connection. A failure adds one for each stream that gets a new standby,
but those start after the moves and are spread over 2 s. The first ping carries the publish token; otherwise anyone who
guessed a stream ID could keep connections open.

## Gains

Real clusters on 8 virtual cores (Zen 5, 65% busy), two runs each unless there is one figure. Blank frames per million:

| Scenario | Before | With the standby connection | Limit |
| --- | --- | --- | --- |
| relay_domain_loss | 1,789 / 2,756 | 0 / 0 | 1,110 |
| relay_pair_loss | 5,983 / 5,633 | 839 / 2,783 | 8,200 |
| store_outage with 4 relays and 600 streams | 259 | 0 (with the next change too) | 110 |

Streams that lose both relays still need a handshake, but it no longer queues behind those of the others.

Temporary timestamps show where the rest of a move goes: milliseconds after the kill in `relay_domain_loss`, as the
median over the 200 streams, in four alternating runs of each variant.

| Step | With the probe | Without it |
| --- | --- | --- |
| The publisher sees the reset | 22 / 31 / 26 / 29 | 37 / 29 / 27 / 30 |
| It sends `PublishOpen` | 39 / 46 / 39 / 44 | 40 / 35 / 34 / 37 |
| The subscriber switches | 50 / 57 / 50 / 55 | 58 / 54 / 51 / 112 |
| It has the first frame from the standby | 69 / 80 / 82 / 75 | 74 / 74 / 71 / 149 |
| Blank frames, all but one `late` | 0 / 0 / 9 / 0 | 0 / 0 / 0 / 108 |

A third of the time passes before the kernel has torn down the killed processes and reset their sockets. Skipping the
probe sends `PublishOpen` 9 ms earlier, which is within the noise at the subscriber; the last run is an outlier with a
generator lag of 42 ms. The gain is for distant publishers. Black or late frames for each crash on the simulated network,
mean of ten phases:

| Publisher's round trip | Probe on the standby connection | No probe |
| --- | --- | --- |
| 30 ms | 0 | 0 |
| 50 ms | 0.4 | 0 |
| 80 ms | 2.3 | 0 |

The price: if the standby has failed silently in the last 4 s, the publisher commits to it and loses 200 ms.

A system-wide profile of the 120 ms after the kill shows about 200 ms of extra CPU time and no hot spot: 72 ms in the
kernel for relays, including the teardown of the killed ones, 29 for workers, 41 in the generator and 15 in the
controllers. Token checks, the 400 new standbys and page faults for the standbys' retained output (about 10 ms) are too
small a part to be worth deferring or preparing.

## What went wrong on the way

- **A connection that is kept can be half open.** After a phone changes its network, a probe on the old socket would
  wait 10 s where a new connection answers at once. The probe now also opens a new connection after 90 ms.
- **The handshake gave the primary a head start.** After a stall of the publisher's own uplink, the standby's `Pong`
  can overtake the primary's, which waits behind the queued frames. The needless move blanks 9 frames that would only
  have been late. A second ping used to confirm only a `Pong` that took over 250 ms. Lowering that time for the standby
  connection, to 90 ms and then to 0, did not fix the test: there the new connection won the race. Now every move from a
  silent relay is confirmed, which delays it by 20 ms.
- **Reconnecting added handshakes under overload,** because every abandoned move closes the connection: 16 or more in
  the test that allows 15. The publisher now reconnects only when its silence timeout is back at the minimum.
