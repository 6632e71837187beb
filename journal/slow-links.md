# Clients on slow and distant links

## The problems

All were seen on a real cluster, with the client in its own network namespace behind a link that delays, drops and
caps packets (`tests/integration/network_link.py`). Loopback had hidden them: every client timeout assumed a round trip
near zero, and nothing measured the uplink.

| Case | 0.2.0 | Now |
| --- | --- | --- |
| A 369 kB/s stream on a 250 kB/s uplink | Up to 45 s of delay, then 121 frames `rate_limited` | At most 1.5 s; 263 of 1,050 frames `expired` |
| The same on 150 kB/s with 0.2% loss | Not run | At most 2.4 to 2.5 s, in the first seconds |
| A relay is killed; round trip 250 ms | 32 black frames | 3, 4, 4 (Python: 11 to 12 before it skipped the probe, then 3 to 4) |
| A viewer joins; round trip 400 ms | 3.5 s | 2.5, 2.5, 2.6 s |
| A viewer's address changes | A gap of 3.5 s | 0.5 to 0.6 s |

## Bounding the uplink's queue

The queue is in the kernel and in the network, and the relay starts a frame's deadline at its arrival, so neither end
saw it.

| Option | Outcome |
| --- | --- |
| `TCP_NOTSENT_LOWAT`, holding frames in the client and sending their age | Rejected on paper. In a FIFO queue with a deadline, nearly every frame is sent just too late. It misses the queue in the network, and every short stall would blank frames that are now delivered late. |
| Drop while the oldest unacknowledged frame is over 1 s old | Rejected on paper. On a link with a tenth of the rate, each second of data takes 10 s, again and again. A publisher that was itself suspended blanks its own backlog. |
| A window of measured rate times (base latency + 500 ms), after a standing queue | Chosen. |

The rate sample is BBR's: bytes acknowledged since the frame was sent, over its latency. The condition is CoDel's: the
delay must stay high for a whole interval, which a stall's backlog does not.

Wrong guesses, each found by a test:

- **Payloads were first omitted after 1 s of silence.** A 3 s uplink stall then blanked 54 frames that 0.2.0 delivered.
  The timeout is now 4 s, inside the relay's 5 s burst allowance.
- **One threshold of 250 ms.** When the round trip of an open connection rose from 0 to 250 ms, the controller took that
  for a queue and kept a rate sample that was only the stream's own rate. Nothing was dropped until a 400 ms stall, which
  then cost 26 frames. A limit now starts above 500 ms and lasts while the delay is above 250 ms. That raised the peak
  at the onset from 2.2 to 2.4 s on the 150 kB/s link.
- **A window alone cannot recall what is already queued.** At a tenth of the rate the first 1.5 s take 15 s. A standing
  queue above 2 s is therefore discarded with its connection, and the stream moves.

A relay that throttles a publisher beyond twice its declared rates looks like a slow uplink. That is useful: the same
rule bounds that delay, and tells the application.

## The standby connection

With a 250 ms round trip the 90 ms timeout for a `Pong` expired again and again. Each silence handed the standby connection
to a probe, which closed it when the primary answered, and no new one was made while the timeout was raised. The timeout is
now at least 1.5 round trips, and an abandoned probe returns its connection. With that, the rule against connecting
during a backoff was unnecessary, and was removed.

## Joining

A join needs three round trips to a controller and three to a relay. The rest was the search for the leader, one
controller every 500 ms. The first fix sent the request to all controllers when the first handshake took over 100 ms, on the theory
that the leader needs one handshake from each client anyway. On 64 hosts that was a congestion collapse: at 1,600 admissions a
second all three controllers saturated, every handshake became slow, and only 15,751 of 40,000 streams were admitted. The
leader's handshakes were the limit in the first place. Now a client picks a random controller, and a follower forwards the
request over one standing connection, so each controller does a third of the handshakes.

Forwarding first broke 2 of 210 random simulations: a request that was delayed between follower and leader replaced the
creator's newer stream. A delivery deadline on that connection did not help, because each later request extended it. The follower now
stamps each request with a lower bound of its arrival on the leader's clock, and the leader refuses one that is over 500 ms old.

A join with `--from 0` took one more round trip, probably because the first
TLS record, which holds the update and 16 KiB of retained frames, exceeds TCP's initial window. Session resumption would
save no round trip without early data, which can be replayed.
