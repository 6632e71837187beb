# The benchmark on many hosts

## Counters of 600 workers

With 600 workers on one host, runs failed with "did not report its last real frame", or counted too few dispatches. The HTTP
client keeps 256 idle connections, so most samples cost a TLS handshake, a second request opened a second connection, and a
last sample that timed out was silently dropped.

Each block of 64 nodes now has its own client, the connections are opened before the load, a node with a pending sample is not
asked again, and a missing first or last sample fails the run. I did not measure these separately.

## Zones

The hosts carry about 100 MB/s each, and the target needs 240 if each frame crosses the network four times. Each host is now a
zone with its own publishers and egress. `local_client_fraction` reports how well that held, because a moved stream's clients are remote.

## CPU time of the load

One relay and 200 streams of 12,500-byte frames on a busy machine, one run each:

| The load thread wakes at most every | Generator, µs per frame | p50 delay, ms |
| --- | --- | --- |
| No limit | 52 | Disturbed by other work |
| 0.75 ms | 38 | 15.4 |
| 2 ms | 35 | 17.2 |

I expected the checker to dominate, since it builds each frame twice and compares every byte. It takes about 8%. The kernel takes
60%, and 37% is `send`, which on loopback includes the relay's side of TCP. Each publisher has its own connection, as a phone does, so
there is one `send` for each frame whatever the batching. Runs on several hosts use 0.75 ms. Runs on one host keep no limit, so that
their figures stay comparable with earlier ones.

## Legs of a late frame

| Option | Result |
| --- | --- |
| Join the audit log | It has the relay's times, but would have to be collected from every host |
| A timing message for each frame | One more message on the path that is being measured |
| The relay's delay in the 16 reserved bits of the output header, and the kernel's arrival time at the viewer | Chosen; it costs nothing |

That leaves the ways to and from the relay as one remainder. I first called it `publisher_to_relay`; a simulated test with 30 ms
of latency showed 60 ms there, so it is `client_network`.

## One connection for each client

The load used to share one controller connection among all streams of a thread, so an admission cost no handshake. The first
run with a connection for each publisher, on 64 hosts, collapsed in the ramp: a client that did not know the leader shook hands
with all three controllers.

## A silent pass

A test of `same_relay` passed its run with no worker selected: the selection was still retrying when the run ended. A run now fails
if an event never found its targets.
