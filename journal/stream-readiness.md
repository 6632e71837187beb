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
4. **A stream that had to fail over to a relay without its face leaves again** as soon as its other relay is ready.
5. **A grant waits for the primary's face.** A shortage that all relays share moves nothing: it is `NO_CAPACITY` for workers, and
   `UNAVAILABLE` for controllers.

Each new field states a lack. A relay of an earlier release sends none, and is treated as before. An earlier leader ignores them, and
releases a candidate that it inherits like any relay outside the placement.
