# A standby keeps its stream until the leader releases it

## Problem

In release 0.3.0 one connection reset could lose a stream 30 s later. The publisher moved to its standby, and the leader swapped
the two roles. The old primary never got `PublishMoved`, so it waited 10 s for the publisher, called the stream abandoned, and
destroyed it 5 s later. The leader ignored that status, because it came from a standby. It and both clients went on counting a
relay that had nothing. Nothing looked wrong until the next failover, and a `ResumeRequest` then returned the same placement.

Without controllers a pause of the primary was enough: nobody told the first relay about the move, and the stream could not return.

The random simulator already drew resets, and missed it. It checked frames, and a second fault on the same stream
15 s or more after the first is rare in a fault phase of 25 s. Asking every standby whether it holds its stream finds the state
itself: 44 of 500 seeds of 0.3.0 fail that check. In the six that I traced, the standby's last status was `STREAM_ENDED`.

## Options

Only the last was built.

| Option | Judgment |
| --- | --- |
| A longer timeout | Moves the loss to a later time. An outage of the controllers may last 180 s. |
| The leader replaces a standby that reports an end | Needs a leader, so it misses the second case. |
| The publisher tells the old relay again | That relay may be unreachable just then, and every client would need the change. |
| **No timeout of a relay removes a stream** | The timeout only reports `is_abandoned`. The leader releases the stream, as it does after any other end. |

The cost is that a relay keeps the streams of vanished publishers while no controller leads. They send no frames, and no new
stream is admitted in that time, so their number is bounded.

## The four rules

I removed each rule alone. At first only one removal failed a test, because the rules overlap; each now has its own.

| Rule | What it does alone | Test |
| --- | --- | --- |
| An abandoned stream stays, and accepts its publisher | The stream returns without controllers | `StreamReturnsToItsFirstRelayWithoutControllers` |
| A relay that knows a higher epoch treats a closed connection as a move | No false `abandoned_streams_total` | `RelayThatLearnsOfTheMoveBeforeTheResetHoldsTheStream` |
| The leader answers a standby's `is_abandoned` with a new generation | The standby reserves the stream again, also one of release 0.3.0 | `StandbyThatReportsTheStreamAbandonedGetsANewGeneration` |
| A resume repeats the assignment to the standby too | Repairs a standby that lacks the stream for any other reason | `ResumeRequestCreatesTheStreamOnAStandbyThatLacksIt` |

## Results

Real processes, one run each.

| | 0.3.0 | Now |
| --- | --- | --- |
| One reset, and later the new primary is killed: outputs in the next 25 s, of 750 | 0 | 750 |
| The Python client without controllers: a pause, and 20 s later the new primary is killed | Fails | Returns to the first relay |

The Python client needed no change: it already probes every relay of its last placement.
