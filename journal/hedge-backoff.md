# The hedge backoff

## The problem

Each stream had its own budget of lost hedges, and stopped hedging when that was empty. It failed in both directions. One stall of both relays emptied it, so the next stall was unprotected:
14% of the blanks of `stalling_fleet`. And 20 streams behind one nearly full link each spent a whole budget, which added 12% to their blanks.

## What was tried

Simulated. The link is that of `HedgesBackOffForClientsThatShareAStalledHostAndANearlyFullLink`.

| Step | More blanks than without hedges | Moved streams |
| --- | --- | --- |
| A budget for each stream | 12% | 1 without hedges |
| One bucket for the event loop. When it is empty, hedges wait until 110 ms but are unlimited. | 79% | |
| Those late hedges use the lower half of the bucket, of 12 tokens for each stream | 7% | 4 |
| 2 tokens for each stream and 10 more, because the first wins refill it within 20 ms. Pongs count when they are read. | 3% | 0 |
| No hedge for 140 ms after the publisher's own stall | None | 0 |

The first volley decides: results come back only after it has filled the queue, so no reaction to them is fast enough.

A small bucket then broke the opposite case, in which all streams of the process share one stalling relay: a stall's wins come first and overflowed, and its last, needless hedges emptied the bucket.
Letting wins exceed the capacity fixed that, but it let the wins of one relay's streams pay for a volley of all others. In two of three real runs of `throttled_relay`, the evacuation slowed the pool,
4,000 to 5,000 hedges of healthy streams followed, and those streams had 58 and 70 blanks per million. The surplus now stays with the stream that earned it. The simulator never showed this.

## A slow pool

Simulated, for 20 s, in blanks per million. All but the last row are one seed of b780d02.

| Every worker | With hedges | Without |
| --- | --- | --- |
| 24 ms | 0 | 0 |
| 40 ms | 210,038 | 208,462 |
| 70 ms | 36,014 | 37,708 |
| 110 ms; at 10 frames/s | 349,333; 90,889 | 411,750; 99,250 |
| 130 ms | 455,583 | 454,806 |
| 400 ms | 500,483 | 500,267 |
| 100 ms for a tenth of the results: the final rule, mean of eight seeds | 62 | 44 |

The last row was 440. I blamed the steady 0.25 hedges a second, but an eighth of that changed nothing: the blanks were all in the first 0.6 s, where 300 hedges met a pool that the relays' own hedges had already filled.

| The standby refuses from a pool wait of | Last row | Real `stalling_fleet` |
| --- | --- | --- |
| 35 ms | 440 | 2 refusals, no move |
| 14 ms | 95 | 215 and 583 refusals, and 15 and 51 moves after them |
| A sixth of the frame's remaining time (chosen) | 62 | 34 and 61 refusals, no move |

Only the chosen rule was measured with the send times in hedged frames. Its remaining 18 per million are within the seeds' range of 20 to 120, but were not shown to be noise.

An extra acknowledgment for a frame that waits behind a slow one, so that only the slow one is hedged, took the 95 to 43. It added 2.4% on the full link and failed two other tests, so it was removed.

## Left to do

- When every worker turns wrong under `witness`, hedges give a quiet cluster the evidence to quarantine them all: 1.9 s of black against 0.7 s without hedges, in the mean.
- On a host that stalls for over 45 ms several times a second, the publishers hedge little.
