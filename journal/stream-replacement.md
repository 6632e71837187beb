# Two wrong final answers of the leader

Both were found by reading, and then reproduced in `tests/simulation/tests/controller_fault_test.cpp`.

## `STREAM_REPLACED` by an abandoned request

A partition holds an `AdmitRequest` in the socket of a publisher, which exits. The creator goes live again, the partition ends, and
the leader grants the old request. In all 6 seeds the live stream ended after 11 of 410 frames.

Two earlier fixes each covered one path: a table of answered requests, for a copy that a slow controller forwarded, and a comparison of
the request's arrival time with the stream's grant time, for a delay between controllers. Neither sees a delay before the first controller.

| Option | Outcome |
| --- | --- |
| A timestamp or counter from the client | Not built. Two devices of a creator share no clock, and released clients send neither. |
| The leader names the current stream, and the client repeats its request with that ID | Not built. Released clients stay exposed, and so does a stream that the leader does not know at the moment. |
| Refuse the first copy of a request, and grant a retry | Not built. The abandoned socket can hold retries too. |
| **A grant replaces the stream when it is opened** (chosen) | Only a running publisher can open it. No client changes, and both earlier fixes are deleted. |

A creator now has up to two records. Counting both rates would let one restart shed other streams in a pool of few large streams, so
the pool counts the higher one. The relays count both.

Costs: an abandoned grant delays new subscribers of that creator by up to 10 s, because the leader cannot tell it from one whose opening it
has not heard of yet. If the leader fails between a grant and its opening, both streams can carry frames until the next leader has
the inventories.

## `UNKNOWN_STREAM` for a stream on unreachable relays

Relays that reach two followers keep their leases for any length of time. The tests showed three cases:

| Leader | Request | Wrong answer |
| --- | --- | --- |
| New | A new subscriber | At once |
| New | A subscriber of that stream | After 60 s |
| The one that admitted the stream | A new subscriber | After 10 s, when it expired the stream |

| Option | Outcome |
| --- | --- |
| `UNAVAILABLE` for `max_outage_ms` after each election or lost relay | Not built. It is too short for this partition, and after a plain crash no lookup of an offline creator would end for 180 s. |
| The leader's own roster | Not built. It drops a relay once its own lease has ended, although the followers still grant theirs. |
| **The stored rosters of a majority** (chosen) | They are an upper bound of the relays that can show frames. It costs the leader one read a second. |

A relay without a lease is black, and the leader still denies its streams, although they continue if the relay returns.

The two faults also combined. From 60 s after an election, the leader answered a subscriber of such a stream with an unopened grant of its
creator, which means `STREAM_REPLACED`. An unopened grant now replaces no stream that an unreported relay may have.
