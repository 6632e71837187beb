# Shared connections for publishers

## Problem

Each stream had two connections. A gateway with many streams paid a read, half an acknowledgment and cold TLS state at the relay for each frame, and two
handshakes for each stream.

## Options

| Option | Verdict |
| --- | --- |
| A stream ID in each publisher message, and one session for many streams | Not built. The session, the standby connection, the probes and the moves all assume one stream, and each would exist twice. |
| HTTP/2 or QUIC | Not built. A second framing and a dependency for four message types; HTTP/2 made the proxies slower. |
| **Substreams that implement `Connection`** | Chosen. Each gets an ordinary `ClientSession` with its own token check, rate limits and acknowledgments. The publisher's logic is unchanged, and all failover and hedging tests passed over substreams at the first run. |

Acknowledgments stay one message for each stream. Those of one loop iteration share a record and a packet, which is where their cost was.

## Decisions

**Credit, not pause and resume.** A relay throttles a stream by not reading it. With a pause message, a flooding stream could fill the shared socket first. With 512 KiB of credit, it is never more than that and one frame
ahead of the others, and a stream of 3 Mbit/s needs 1.4 credits a second. The relay needs no credit for its replies, which it already drops behind a 64 KiB queue.

**The relay accepts a substream before the client sends on it.** A publisher that suspects a half-open connection opens a new one, and a new substream on the same dead connection would wait for the probe's timeout of 10 s.
An unanswered open moves to a new connection after 90 ms, without its owner noticing, because nothing was sent yet. It costs one round trip, where a handshake cost two.
My first idea, to retire a connection after any silence, would have split the streams: acknowledgments are 50 to 100 ms apart.

**64 substreams for each connection.** 200 streams on one connection would exceed the relay's 256 KiB read in each 3.75 ms batch. A lost packet also delays every stream of its connection. Other values were not measured.

**A token raises only its own substream's limits.** One valid token makes the whole connection a publisher's, which is read first. So all input outside authenticated substreams shares one rate limit for each connection. The
number of substreams and their throttled input are bounded for each event loop.

**No fallback for older relays.** They answer `MALFORMED`, which the publisher reports. Sharing is an option of the library, and the gateway needs new relays anyway.

## What it gains

Median µs per frame with 200 streams and 45 workers:

| | Relay, own connections | Shared | Client, own connections | Shared |
| --- | --- | --- | --- | --- |
| Emerald Rapids, busy | 48 | 43 | 57 | 48 |
| Zen 3, idle | 83 | 73 | 95 | 85 |

The first version lost the prefetching of a stream's objects, which was recorded for each connection. Recording it for each substream saved 1.5 ± 0.6 µs.

## Left to do

- The fault scenarios at full size with `--share-relay-connections`. Only the simulator and one small real cluster have failed a relay under substreams.
- A stream that has left a silent relay cannot recall what the shared connection has queued, at most its credit.
- Each substream counts as a connection in a relay's load report and in admission, which is more than it needs.
- The Python client does not share connections.
