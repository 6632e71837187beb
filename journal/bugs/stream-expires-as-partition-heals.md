# A live stream expired as a partition healed

`live_stream_denied` failed in one of five runs: after 100 s without the cluster, both relays of a stream returned, and the leader ended the stream although its publisher was connected.

- **Cause, inferred from the logs and reproduced in a unit test.** The leader waits up to 180 s for the relays of the last placement, which no longer has the unreachable standby. If the publisher has moved there and the primary reconnects first, that wait ends at once.
- **Tried.** A further wait of 1.5 s. Retransmitted SYNs can be 2 s apart, so it only narrows the race.
- **Fix.** The leader also waits for the standby that it has replaced since the primary last reported.
- **Test.** `StreamDoesNotExpireUntilItsReplacedStandbyReturnsToo`.
