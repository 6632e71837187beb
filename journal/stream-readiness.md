# A stream moves only to a relay that has said it can serve it

Independent model tests found five ways in which a healthy stream was moved to a relay where it was black, or where its viewers got
nothing. All had one cause: the leader and the publisher took a relay's `is_ready`, which is about the process, for the ability to serve
one stream, and a second of warm-up for evidence.

## The rule

A relay can serve a stream if it has a lease, the stream's face, workers in as many failure domains as a frame needs, and egress for the
stream's viewers. Only the relay knows these, so it reports them: the face in `StreamStatus`, the rest in `RelayLoad`.

1. **A standby is given up only for a relay that has the face.** The leader first installs the stream on a *candidate*, outside the
   placement. That holds even if the standby seems dead, because the leader may be the one that is cut off.
2. **A voluntary move needs all four**, when it starts and again at the hand-over. A move that is dropped is tried again.
3. **The publisher checks once more.** `Pong.is_ready` is false without the face or the workers, and a publisher leaves a relay that answers
   only for a ready one. This needs no controller.
4. **A stream that had to fail over to a relay without its face leaves again** as soon as its other relay is ready. An earlier relay that
   returns with the face becomes that relay.
5. **A grant waits for the primary's face.** A shortage that all relays share moves nothing: it is `NO_CAPACITY` for workers, and
   `UNAVAILABLE` for controllers.

Each new field states a lack. A relay of an earlier release sends none, and is treated as before. An earlier leader ignores them, and
releases a candidate that it inherits like any relay outside the placement.

## The bugs

Each test is in `tests/regressions`, and `StandbyTest` simulates the first two.

| Symptom | Cause | Test |
| --- | --- | --- |
| With both followers down, rebalancing blanked 2 streams for the whole outage. New streams were granted, and wholly black. | A face needs a majority of controllers, and the target confirmed without it | `rebalance_without_controller_majority_blanks_streams.py` |
| In that outage, a standby paused for 2 s was replaced, and a later drain blanked 155 frames | The same | `standby_replaced_without_controller_majority.py` |
| Rebalancing cut off 6 of 9 viewers | The leader had no account of egress | `rebalancing_cuts_off_viewers.py` |
| With `witness`, a relay that reached one domain returned from its ejection, and all its frames were black | One usable worker counted as enough, and its canaries were on time | `witness_relay_reaching_one_domain_stays_black.py` |
| A cut of the leader's domain moved healthy streams into it, for 18 to 44 black frames | The isolated leader made its own relays standbys; see also [below](#what-the-rule-did-not-fix) | `leader_domain_cut_moves_healthy_streams.py` |
| Streams never returned to a zone whose relay restarted twice | A dropped move counted as the one try of its epoch | `stream_never_returns_to_zone.py` |

## What the rule did not fix

The cut of the leader's domain still cost one stream 16 frames in 2 of 10 cuts. A trace of both clients showed a race. The publisher moved to its isolated
standby, which had the face and a lease. 13 ms later the next leader replaced that standby, and the subscriber dropped its watch before it had
read the new epoch. It was black until the publisher came back. Subscribers now watch a relay for 1 s after it has left the placement.

An independent model test of the first version found two more gaps, both in standbys that a stream already had:

| Symptom | Fix | Test |
| --- | --- | --- |
| A standby that was selected just after it lost a controller never got the face and was kept, so a drain timed out and blanked 25 frames | One that lacks the face in two checks, a second apart, is replaced | `Placement.StandbyThatDoesNotGetTheFaceIsReplaced` |
| A drain moved two streams to a standby with egress for either's viewers, and 4 of 10 got nothing | The viewers are summed for each primary and standby | `drain_exceeds_standby_egress.py` |

## Rejected, without building them

- **No placement change by a leader that may have been replaced.** It learns that after 1.4 s, and relays look silent after 1 s. It also does not cover a leader without followers.
- **Workers in each stream's status.** One suspended worker would send a status for every stream of the relay.
- **Egress in the `Pong`.** Watches could then delay a drain or keep a stream on a gray relay.

## Cost

- One more `StreamStatus` for each new relay of a stream. A grant waits for the followers' read of the face, and a new standby for that and a round trip.
- Without a majority of controllers, new streams wait, and a relay that is stopped keeps its streams for the whole 5 s if their standbys are lost.
- A failover or drain still cuts off viewers if no relay has egress for them. The account leaves out the limit on a relay's connections, and the loss of several primaries at once.
- A relay of an earlier release can still be given a stream that it cannot serve.
