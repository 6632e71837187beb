# Detailed rules of the clients and the leader

The reference pages keep what a client or worker must do. These are the tuned timeouts and rare cases of our own implementations, with their reasons.

## Controller requests

A follower answers [some lookups](../docs/design/stream-record.md#requests) itself. It passes other requests to the leader, or answers `NOT_LEADER` if it cannot. Send the request to a random controller, and send it **with the same `request_id`**
to the next one after `NOT_LEADER`, `UNAVAILABLE`, a connection failure or 500 ms of silence (plus `watch_ms`), which is 1 s after `is_pending`. Send it only once the handshake is complete, and close
the other unfinished connections then. A silent controller's late answer counts, so it needs no second copy. Wait `retry_after_ms`
if it is set, and after each round a randomized delay that doubles from 50 ms to 1 s.
A repeated `AdmitRequest` is not admitted twice. Any other response is final; an invalid declared rate is `MALFORMED`.
After a `ResumeRequest` or `LocateRequest` that brings no newer placement, start the next one at another controller:
a deposed leader may still answer.

## Publishing

### The standby connection

A publisher should keep an idle connection to the other relay of its placement. Without one, a move starts with a TLS
handshake, at the same time as those of all other publishers of the failed relay.

1. Connect 0.25 to 2.25 s, at random, after the other relay has changed. After a failure, wait 2 to 4 s. A due hedge or a move ends the wait.
2. Send a `Ping` with the stream ID and a token, and then one with the stream ID every 4 s. After a valid token, each
   such `Ping` keeps the connection open for 10 s, provided that the relay has the stream. An invalid token is ignored.
3. Replace the connection if a `Ping` has no `Pong` after 4 s.

Use it for the probe of a move. It may be half open, so the probe replaces it if a `Pong` takes 90 ms more than its round trip.

### A slow uplink

A publisher should bound its payload bytes in flight. Take the *latency* of each `Acknowledgment` from the sending of the newest
payload that it covers. The *base latency* is the minimum since the last payload that was sent with nothing in flight, and the
*queue delay* is the difference. After a move, the first latencies may include the old connection's queue. Until a later payload has been sent with nothing in flight,
the first and last rows use the earlier base latency for their interval and their 2 s, and a limit permits one payload at a time.

| Condition | Action |
| --- | --- |
| The queue delay stays above 500 ms for 500 ms plus twice the base latency, without falling by 50 ms | Start a limit. Its rate is the bytes acknowledged during the latency, divided by the latency. |
| During a limit, the delay is above 250 ms | Measure the rate again. |
| During a limit, the delay is lower | Raise the rate by 25%, and end the limit at twice the declared rate. |
| More than rate × (base latency + 500 ms) is in flight, or the relay has been silent for 4 s | Send the frame's header alone, with an age of 140 ms. |
| The delay of such a standing queue exceeds 2 s | Reset the connection, and move. |

### Moving a stream

A move is needed while any of these holds:

- **Lost:** the connection failed or closed, or the relay sent `UNKNOWN_STREAM` or `UNAVAILABLE`.
- **Silent:** no message of any kind has arrived for 90 ms after a `Ping`. Send that `Ping` when no message has
  arrived for 110 ms after a frame or `PublishEnd` was sent. Double the 90 ms after each silence, up to 3 s, and halve
  it after every 2 s without one, so that the handshakes of moves do not sustain an overload. It is at least 1.5 round trips.
- **Redirected:** the last `PublishUpdate` has a redirect. After `PublishEnd`, ignore `REDIRECT_GRACEFUL`.

**Phase 1, probe.** Keep the current connection, and keep sending frames on it. The candidates are the placement's
other relays and, if the connection is lost or has been silent for 500 ms, its own relay if that is still in the
placement. Connect to the first and send a `Ping` with the stream ID. Start the next candidate when the earlier ones
have failed or after 1 s. A candidate qualifies if its `Pong` has `has_stream`; while the current relay still
answers, it also needs `is_ready`. Retry the others with a backoff from 20 to 500 ms.

Phase 1 changes nothing on any relay. If the move is no longer needed, because the current relay has answered or has
withdrawn its redirect, close the probes. The stall may have been the publisher's own uplink. For the same reason, if
the current relay is silent when a candidate first qualifies, ping that candidate again after 20 ms.

Skip phase 1 if the connection is lost and the last `Ping` on the standby connection was answered with `has_stream`.

**Phase 2, commit.** With the first candidate that qualifies:

1. If the current relay still answers and its redirect is `REDIRECT_GRACEFUL`, treat every frame so far as
   acknowledged, unless that relay has a [late time](../docs/reference/protocol.md#a-slow-relay).
2. Send `PublishMoved` on the old connection, if it is open. Let the relay close it, and ignore its messages. If that relay is silent, reset the
   connection unless its queue is delivered within 250 ms: on a slow uplink it would starve the new one.
3. On the probe's connection, send `PublishOpen` with the epoch plus 1. `first_sequence` is the first unacknowledged
   number, or the next number if there is none.
4. Resend every unacknowledged frame with its age, and then `PublishEnd` if it was already sent.

The relay then forwards a placement with a new standby. No controller is on the path of a move.

**Both relays lost.** If every candidate has failed, or phase 1 has lasted 1 s, send a `ResumeRequest` and keep
probing. Adopt the placement in the response if its generation is higher, and repeat with a backoff from 20 ms to
1 s. A stream can resume for 60 s after the cluster has given up on its publisher, and gets `UNAVAILABLE` while that would
overload the pool or a relay. `STREAM_REPLACED` is final; so are `UNKNOWN_STREAM` and
`UNAUTHORIZED` unless the current relay still answers. If no relay has accepted the stream yet, `UNKNOWN_STREAM` means that the
grant has expired: send a new `AdmitRequest`.

Once the leader has answered these requests for 3 s, the publisher's own network works. From then on, list in `unusable_relays` each
candidate whose connection has failed, also those of earlier placements. The leader then assigns another standby.

### A slow relay

After an acknowledgment that takes 140 ms longer than the standby's shortest round trip, or an overdue frame of 110 ms, send the same `probe_number` to both relays, just before
a frame and about every 60 ms. A `Pong` is late if it is read 30 ms after that round trip, or if the standby's lacks `is_ready` or has `is_gray`, or if the current relay's has `is_gray` while hedges win or it has verified nothing for 0.56 s. Ignore one that is eight probes old.
The current relay's *late time* grows by the time that its late probes stand for, and shrinks by twice the standby's and by an eighth of all time. One stall adds at most 300 ms. Probe while it is above 0 and the uplink has no limit.

At 400 ms, or 800 ms more while hedges are permitted, send a `ResumeRequest` with the relay in `unusable_relays`; each one doubles that threshold, up to 3.2 s. The leader redirects the stream if the standby sheds nothing and has room for it and its viewers.
If no leader answers within 1 s, move.

### Ending a stream

1. Send `PublishEnd`. Until it is confirmed, ping after 140 ms without a message, and move as usual.
2. The relay confirms with `PublishUpdate.is_ended` once it has emitted every frame and the store holds the frame count.
   Without a controller or the store that takes as long as their outage. A client that stops waiting must not report success.

If a `ResumeRequest` fails with `UNKNOWN_STREAM` after step 1 and the error's `end_sequence` is the number of frames, that
confirms the end too. Otherwise, or if no relay can be reached, send a `ResumeRequest` with `end_sequence`, so that
subscribers can complete the stream with black frames. It stops the stream, and is answered once the count is stored. The clients
also send it in the last quarter of their timeout, at most 8 s. From then on a stored count is a confirmation only if a relay has acknowledged every frame.

To cancel a grant before the first `PublishOpen`, send that `ResumeRequest` with `end_sequence` 0. It replaces no other stream.

## Election

The key `controller/leader` holds the term and its leader, and changes only by compare-and-swap. The leader rewrites
it every 250 ms. A follower takes over with the next term after it has seen no change during 1.4 s of a responsive
store, or 4 s if the leader still answers it, or at once after a resignation (SIGTERM). A leader that cannot reach the store stays. One whose relays
are all silent stops renewing. One without any relay says so in the key, and a follower that has a relay ignores those renewals.

Relays obey the highest term that they have seen and answer a lower one with that term, which deposes its sender. A
grant needs the relays' confirmation, so a deposed leader grants nothing that its successor does not learn. It may not know that
it is deposed, so a leader without a ready relay, or one that is asked about a stream of a later term, answers
`UNAVAILABLE` instead of `UNKNOWN_STREAM`. One whose last renewal began over 1.4 s ago admits and expires no stream.
If it has heard from no follower either, it answers every new subscriber with `UNAVAILABLE`. It announces itself every 250 ms, and steps down once a relay or another controller reports a higher term.

## Placement

A stream ID and a placement's generation are the term shifted left by 40 bits plus a counter. Relays are chosen from a random sample of 16, which up to 64 consecutive
streams share, and from all relays if none there is suitable. The primary is the least loaded relay with room, in the publisher's [zone](../docs/design/admission.md#zones) if possible. The standby is, in order of priority, one with room, with egress for the stream's viewers, in another failure domain, and with the
fewest standbys of that primary. The leader [records](../docs/design/stream-record.md#writes) the stream, sends `AssignStream` to both, and answers the client once they confirm and the primary has the face.

A relay *can serve* a stream if it is ready and has said nothing to the contrary:

| It lacks | It reports | Effect |
| --- | --- | --- |
| The creator's face | `StreamStatus.lacks_face`, and a `Pong` without `is_ready` | It replaces no standby and gets no `hand_over`. If it has the publisher, it sends `REDIRECT_GRACEFUL` after 300 ms. |
| A majority of the controllers, which a further face needs | `RelayLoad.lacks_controller_majority` | It is selected last, and for no move. If all relays lack it, new streams get `UNAVAILABLE`. |
| Usable workers of one version in as many failure domains as a frame needs | No `CanaryDelay.has_usable_worker`, and a `Pong` without `is_ready` | It gets no `hand_over`, and is [ejected](../docs/design/gray-relays.md) if other relays have them. |
| Egress for the stream's viewers | `RelayLoad.reserved_egress`, against the primary's `stream_egress` | It gets no `hand_over` for that stream. |

A draining relay keeps a stream until its standby can serve it; after SIGTERM for at most 5 s, and it then logs how many remained.
To replace a standby, the leader sends `AssignStream` to a *candidate*, which the placement does not name. The placement changes when the candidate has the face. A new generation of the same two relays keeps the candidate.

| Event | The leader |
| --- | --- |
| `AdmitRequest` while the creator has a stream | Grants a *successor*, and counts the higher of the two rates. The sender may have abandoned the request long ago, so the stream continues. New subscribers get `UNAVAILABLE` until the successor is opened, or expires after 10 s. A further grant releases the successor, whose ticket can resume it. |
| A relay reports that a successor has been opened | [Records it](../docs/design/stream-record.md#writes), releases the older stream, and repeats `AssignStream` without `awaits_record` |
| The standby reports `STREAM_ACTIVE` with a higher epoch | Exchanges the roles |
| The standby reports `STREAM_ACTIVE` without a higher epoch | Sends it the primary's epoch, so that it disconnects that second publisher |
| The standby is disconnected, silent, not ready or draining | Replaces it, if another relay is available |
| The standby has lacked the face for 1 to 2 s, or would refuse some of the viewers that it takes over from one primary | Replaces it, if another relay does better |
| The primary fails | Waits for the publisher to move; ends the stream 10 s after the disconnection or the last resume, once the primary holds no lease |
| The standby reports `is_abandoned` | Issues a new generation, which reserves the stream there again. A relay keeps an abandoned stream until the leader releases it, so its publisher can return without a controller. |
| `ResumeRequest` while a relay is available | Repeats `AssignStream` to both relays |
| `ResumeRequest` with `unusable_relays` | Replaces a listed standby if another relay is available, hands over from a listed primary if the standby can serve the stream, and moves the stream to no listed relay. It keeps the relays of such requests for 60 s, and twice as long each further time. Each addition or listed primary counts as a new stream of the creator's quota. |
| `ResumeRequest` while neither relay is available | Replaces the standby if the primary still reports. Otherwise it assigns a new primary once one has room, and keeps a relay that is still connected as the standby until a candidate has the face. |
| The primary reports `STREAM_ENDED` | Releases both relays and the capacity. The stream can resume until its record is closed. |
| `ResumeRequest` while the creator has an unopened stream from the same `AdmitRequest` | Releases that duplicate, and assigns the ticket's stream a new pair |
| The stream's record is closed | Releases the stream. Its relays also learn that from the record, and disconnect a publisher that continues. |
| `ResumeRequest`, or `LocateRequest` with the stream ID, for a placement of an earlier term | Gives it a new generation, because the client may have a later one that no relay remembers |
| A relay reports an unknown stream as active | Adopts it, unless its record is closed |
| A relay outside the placement reports the stream | Releases it there, or makes it the standby if it has the face and neither relay of the placement can get it |
| A relay has shed for 2 s | Sends `hand_over` for its newest streams whose standbys have room and can serve them: up to 60 a second for each standby |
| A relay carries under 70% of the load of its zone's busiest one, or has room for streams of its zone that are elsewhere | Makes it the standby of up to 60 streams a second (400 in the cluster), and 1 s later sends `hand_over` for each that it can serve. The others are tried again. |

A relay reports `is_readiness_unstable` for 1 s after it had no lease, or [late canaries and no leader](../docs/design/gray-relays.md#without-a-leader). Its
`Pong` then lacks `is_ready`, and the leader does not let it replace a relay that still reports. So streams do not gather on the
first relays that recover from a common outage.

A new leader announces itself to 5 relays every 10 ms. It admits once it has the inventory of every live relay, or 1 s
after the last announcement. For 5 s it also reserves whatever part of its predecessor's load no inventory has listed.
A stream that only this reservation excludes gets `UNAVAILABLE`.

A relay can keep its leases without reaching the leader. The leader therefore reads the controllers' stored
[rosters](../docs/design/leases.md#who-counts-as-a-relay) every second. While a majority of them admit a relay that it cannot reach, no opened stream expires.
