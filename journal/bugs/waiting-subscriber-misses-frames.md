# A waiting `subscribe` missed the first frames, or a short stream

- **Found by** independent model tests of the clients and of recorded histories.
- **Symptom.** Started during an election, it began at a later frame. For a stream of one frame, 11 to 16 of 20 subscribers failed.
- **Cause.** It knew that it had waited only from an `UNKNOWN_STREAM`, which needs a leader, and an ended stream could be located only by its ID.
- **Fix.** `LocateRequest` and `Subscribe` say how long the subscriber has waited. The leader returns a stream that has ended in that time, or after the subscriber's previous one,
  and a relay sends a stream that has started in it from frame 0. The value is renewed for each attempt.
- **Rejected, on paper.** Starting at 0 after any slow answer: an old stream would begin with hours of black. A stream ID in the `UNKNOWN_STREAM` answer: there is none during an election.
- **Cost.** Three optional fields, which earlier releases ignore. Frames beyond the relay's retention of 500 ms are black, not missing.
- **What remains.** A stream that is replaced before the subscriber has located it has no stored end, and is skipped; [`--grace` reports that](grace-hides-lost-frames.md).
- **Tests.** `tests/regressions/streams/waiting_subscriber_misses_first_frames.py` and `waiting_subscriber_misses_short_stream.py`.

A later model test found the same loss after an abandoned grant, and that `--grace` ran out on such a grant before `--wait` did. Until the first frame,
the later of the two deadlines now applies. `unopened_grant_costs_waiting_subscriber_frames.py` shows both.
If the stream started 13 s after the grant, its first 47 frames were still black. The relays keep an expired grant for 5 s but are no longer told of its replacement, and
the subscriber asked the leader every 2 s and accepted a newer stream only during a stall. In both libraries, a subscription that has seen no publisher now asks every 200 ms and follows
any newer stream. That costs five requests a second for each such subscriber, for up to 15 s. The case now counts only visible frames: 72 of 120 before, and 120 after.

The fix first made `subscribe` exit with 0 on a stream that had ended during an election, because a new leader dates an end from its adoption. It now keeps waiting if such a
stream gives no frame, though it has opened its output. An independent model test found that: `waiting_subscriber_gets_ended_stream.py`.

Another found that a short stream was still missed if the leader failed just after its end, because only that leader had dated it.
Letting each controller date the ends that relays report fixed it, and was undone: a follower that had been paused dated an end from its wake-up. A subscriber that started later then got the old stream
as black, exited with 0 and missed the next one (`paused_follower_redates_stream_end.py`). An age in the relay's report would not cover its time in the socket either.

The fix compares stream IDs instead of times. A leader that cannot have a successor tells the subscriber its last granted ID, also with `UNKNOWN_STREAM` and `UNAVAILABLE`. Every higher ID was granted
after the wait began, so any later leader can select such a stream from the stored ends. It costs two optional fields. A subscriber that no leader has answered before the stream's grant still depends on the
leader's own dates. `waiting_subscriber_misses_stream_before_election.py` shows the fix.

That rest is **open**: an independent model test showed it with a suspended subscriber and two elections (`unanswered_wait_misses_stream.py`). Such a subscriber has no stream ID to compare, and hosts do not
compare clocks. Failing every wait that began without a leader would fail correct recordings. No fix was built.
