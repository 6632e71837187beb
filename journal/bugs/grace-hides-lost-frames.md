# `subscribe --grace` succeeded with frames or a stream missing

- **Found by** an independent model test of the clients.
- **Symptom.** With an expired token it recorded one of two streams, and after `SLOW_SUBSCRIBER` it skipped 139 frames. Both exited with 0.
- **Cause.** It kept only the first outcome after a frame, dropped every later error, and subscribed again from the next frame.
- **Fix.** A stream that is not over is resumed from its cursor, and the next one starts at frame 0. An error of the last attempt, 5 s without an answer, or a stream that was
  gone before it could be resumed gives exit code 1. Fillers count against the missed frames, so an H.264 output does not get the outage twice.
- **Cost.** It exits with 1 if the controllers are down when the grace period ends, although nothing may be missing.
- **An expired token.** The resuming subscription lacked the stream token of the first, so it got `UNAUTHORIZED`: 157 of 390 frames. `SubscriptionOptions` now carries that token.
- **A skipped stream.** One that was replaced before the subscriber asked has no stored end, so the leader named its successor and the exit code was 0. The answer now names the replaced stream too.
  Storing an end for it would have made its subscribers report a normal end.
- **A stream without an end.** An independent model test found that a stream whose publisher vanished was still missed with exit code 0, as was a replaced one after 60 s or an election.
  Only the leader's memory had them, and an error named none. The store had an opening only if the creator had an older stream, and a controller kept only the newest.
  Now every opening goes to the log of stream ends, and `UNKNOWN_STREAM` names the skipped stream too. Storing it only when the stream times out would save writes, but lose it with the leader.
  It costs 20 bytes for each stream, in the log's existing batches, and halves the number of streams that the store's log covers, to 100,000. Under a leader of an earlier release, no skipped stream is reported.
  One unit test had an expired grant resume after a newer stream had been opened and had gone without an end. That replacement is now final, like any other, and the test checks the takeover before the opening.
- **Before the first frame.** A further model test missed a stream that began during `--wait`, and one behind a stream without frames, which the leader kept naming instead. The search now
  starts after the leader's last grant at the beginning of the wait, and later after the last stream subscribed to (`grace_misses_first_stream.py`).
- **An answer that was never given.** The end of a stream counted as the answer that no later one exists, so a `--grace` below 5 s needed none, and an answer was dated from its reading, also after a suspension.
  An answer is now dated from the start of its attempt.
  That made `--grace 3` fail after a change of leader, whose successor denies no stream for 5 s, as a further model test found; `--grace 6` had always done so. The command now waits up to 10 s
  beyond the grace period for the answer, so without controllers it exits that much later (`grace_fails_after_change_of_leader.py`).
- **Test.** `tests/regressions/streams/grace_hides_lost_frames.py`, also with `--case=resume`, `skip`, `election` and `unanswered`, and `grace_misses_abandoned_stream.py`.
