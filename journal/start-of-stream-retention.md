# A relay retains the start of a stream until it has a subscriber

## The problem

In one CI run, `test_store_keeps_faces_overrides_and_identifiers` got three `not_retained` frames at the start of a stream. Its `subscribe --wait` and its `publish` start together, at
10 frames/s, so the subscriber reached the relay about 750 ms after the first frame. A relay retained 500 ms.

It did not recur in 40 runs. In 192 streams on a loaded machine, the subscriber was 0 to 160 ms late, with a second mode at 100 ms: its watch is woken by the stream record, the leader
answers `UNAVAILABLE` until the relays have the stream, and the client retries. The failed run's logs were not kept, so its cause is inferred. Several transient refusals ask for a retry after 500 ms, and the backoff
after a round over all controllers reaches 1 s. The publisher and the subscriber draw those delays independently. So after any failure of the controllers, a recorder that was
waiting in time can lose the start of a broadcast. Most real-cluster tests start their clients in that way.

## Options

| Option | Verdict |
| --- | --- |
| Let the test wait until the subscriber watches | It hides the loss, and leaves the same race in users' scripts. |
| Shorter retries for lookups | They would multiply the requests of a reconnect storm, and still lose after a slow start of the process. |
| Retain 3 s of every stream | Six times a relay's memory. |
| **Retain frame 0, and so everything after it, for 3 s while the stream has no subscriber** | A stream that is watched from its start costs nothing more. Others cost 1.1 MB for 3 s. |

A second subscriber that is over 500 ms later than the first still gets black. `force-black` and the end of the lease discard this output like any other.

## Changed test

`LateSubscriberGetsBlackForEvictedFramesAndRetainedOutputForTheRest` subscribes after 3.2 s instead of 2 s, with the same assertions.
