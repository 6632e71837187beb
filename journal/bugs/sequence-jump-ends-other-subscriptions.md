# One subscription's gap ended every subscription of its connection

- **Found by** independent model tests of the guards and of the clients.
- **Symptom.** A publisher opened its stream at frame 2^21, or a subscriber asked for frame 0 of a stream that was 10 hours old. Every subscription of the
  shared connection ended with `SLOW_SUBSCRIBER`: another creator's egress got 31 of 90 frames.
- **Cause.** `Egress::send_frames` answered a gap above 2^20 frames with a flag of the connection.
- **Fix.** The error goes to that subscription alone, and names the gap and the limit.
- **Not done.** The first skip on a relay is still unbounded, because a new standby does not know the stream's age. A gap just below 2^20 costs a shared C++
  `Subscriber` that many `on_frame()` calls.
- **Cost.** None.
- **Test.** `tests/regressions/delivery/sequence_jump_ends_other_subscriptions.py`.
