# `subscribe --grace` succeeded with frames or a stream missing

- **Found by** an independent model test of the clients.
- **Symptom.** With an expired token it recorded one of two streams, and after `SLOW_SUBSCRIBER` it skipped 139 frames. Both exited with 0.
- **Cause.** It kept only the first outcome after a frame, dropped every later error, and subscribed again from the next frame.
- **Fix.** A stream that is not over is resumed from its cursor, and the next one starts at frame 0. An error of the last attempt, 5 s without an answer, or a stream that was
  gone before it could be resumed gives exit code 1. Fillers count against the missed frames, so an H.264 output does not get the outage twice.
- **Cost.** It exits with 1 if the controllers are down when the grace period ends, although nothing may be missing.
- **An expired token.** The resuming subscription lacked the stream token of the first, so it got `UNAUTHORIZED`: 157 of 390 frames. `SubscriptionOptions` now carries that token.
- **A skipped stream.** One that was replaced before the subscriber asked has no stored end, so the leader named its successor and the exit code was 0. The answer now names the replaced stream too.
  The leader knows it for 60 s, or after an election for the 5 s that its relays keep it. Storing an end for it would have made its subscribers report a normal end.
- **Open.** A missed last stream whose publisher vanished is still not reported, because the answer is an error (`grace_misses_abandoned_stream.py`).
- **Test.** `tests/regressions/grace_hides_lost_frames.py`, also with `--case=resume` and `--case=skip`.
