# Spreading a fan-out over loop iterations

## Problem

In `popular_stream` one stream has 500 viewers, and the p99 of all 300 streams must stay under 45 ms. It passed on
Zen 5 and gave 51 ms on Zen 3. There were two causes.

- The relay wrote each frame to every viewer within one iteration of its loop. At 15 µs per viewer that is 7 ms for an
  ordinary frame and several times that for a keyframe, during which no other stream's frame was read or sent.
- The load generator computed the expected output again for each viewer, on a thread that also runs half of the other
  streams. Its own lag reached 49 ms.

## Design

Each subscription already has a cursor into the retained output, so it can be served later without another queue. A
round serves 1 MiB in each iteration, in the order of subscription, so egress normally comes first.

- A fixed slice would cap the fan-out at 1 MiB per iteration, and a busy loop with 5 ms iterations would fall behind
  without bound. So slices grow as needed to finish a round within 50 ms.
- `retention_ms` may be 0, so output is kept until a complete round has passed it.

A time budget for writes in the event loop was not built: the other streams' writes would queue behind the viewers'.

## Gains

p99 delay of all streams in milliseconds, three alternating runs on 8 virtual cores of a busy host. The changes are
cumulative. No run had a blank frame, at egress or at a viewer.

| Change | p99 | Generator's largest lag |
| --- | --- | --- |
| None | 53 / 39 / 37 | 34 / 26 / 28 |
| The generator caches the expected frame | 42 / 41 / 37 | 24 / 23 / 30 |
| Slices | 33 / 31 / 30 | 13 / 15 / 12 |

The cache had looked like the main cause, and gains nothing measurable. Slices also help the generator, because the
viewers' frames reach it spread out.

With two relay kills added, no frame was black, but 29 and 47 of 144,000 were late and the p99 was 70 and 78 ms. The 500
viewers then make their handshakes with a new standby at once, on one generator thread (lag 56 and 65 ms). The relay's
part of that delay was not separated from the generator's.
