# Relays that a publisher could not reach, or reached slowly, were never replaced

**Found by** independent model tests of request histories and of suspected faults. No canary and no report of a relay crosses the path to a client, so only the publisher can see these faults.

| Fault | Before | Now |
| --- | --- | --- |
| The clients lose their path to both relays of a stream, of six | The leader repeated the pair, and `publish` failed after 60 s | The publisher lists them in `ResumeRequest.unusable_relays`, and gets another standby |
| 80 ms each way between the primary and its clients | Every frame over 150 ms, for good | A graceful move after 2.5 s, and then a p99 of 8 ms |

A relay is listed only after a connection to it has failed, and after the leader has answered for 3 s. Without the first condition, slow handshakes on an overloaded relay would
start more handshakes. Without the second, every outage of a phone's own network would cost its standby.

The paths are compared by two simultaneous pings, so a queue on the shared uplink delays both. The pings are sent only while acknowledgments are late, and just before a frame.
Ten comparisons follow each other directly, so the second meets a relay that stalls now and then while it runs.

The pings first made `GrayRelayTest.StallsThatAllRelaysShareMoveNothing` move streams in 17 of 24 seeds, against 8 without them. Two stricter rules for a slow path changed nothing, because those moves were for silence:
the acknowledgment after a `Pong` postponed the next one, which caused another `Ping` at the start of a stall. It no longer does, and the same 8 seeds remain.

At first the publisher moved by itself, and each request replaced the leader's list. An independent model test found that this cut off the viewers if the standby lacked egress, that streams alternated
between two slow relays, and that a relay stayed listed for good. Now the leader decides on the move, adds to the list, and forgets it after 60 s (`slow_path_move_cuts_off_viewers.py`, `slow_relay_keeps_stream_out_of_zone.py`).
That did not fix `stream_returns_to_slow_relay.py`, which stays an expected failure: with two slow relays of four, 6 of 12 streams end with both as their pair, where the comparison sees no difference.

**Rejected, on paper.**

- Replacing the standby after any repeated `ResumeRequest`. It needs no field, but a drain and an outage of the publisher also repeat them.
- Ejecting a relay that publishers list. Any creator could then move the others' streams.
- The kernel's round-trip time. It ends at a proxy.

**Cost.** One optional field, which earlier leaders ignore. Each unreachable standby costs the connect timeout of 4 s and more. A stream with late acknowledgments sends two pings every
4 s, and with each round trip while its relay is slower. For its stream, a listed relay ranks below one in the primary's own failure domain.

**What remains.** New streams are still placed on such a relay, and each has to report it. A stream stays if its standby is as slow, or without a leader. A path that fails only for a viewer moves nothing.

**Tests.** `unreachable_relay_pair_is_never_replaced.py` and `client_path_fault_keeps_frames_late.py` in `tests/regressions`, each with both clients; `UnreachableRelayTest` and `PathComparatorTest`.
