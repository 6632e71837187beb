# A starved relay emitted late visible frames

- **Found by** the promise check and the measurements of [relay-overload.md](../relay-overload.md#one-rule).
- **Symptom.** A relay that ran for 5 ms in every 405 emitted visible frames up to 0.7 s late.

A list of every late frame, beside the times of the pauses, showed three patterns. Old connections had them too, against the earlier guess.

| Pattern | Cause | Fix |
| --- | --- | --- |
| All frames of a pause | Any run of a timer counted as a read of the connections. If the pause fell between the poll and the timers, the backlog looked new. | A late timer proves a read only if the loop has been idle since the previous one (`PollTracker`). |
| A few frames among expired ones | The publisher had held frames back. Their headers advanced the estimated schedule, which began at the last read, so the following frames looked 400 ms younger. | An expired frame takes no interval. |
| The last five frames of a pause, one pause late | They were in time when the relay checked them, and it was stopped before the write. | None |

No relay can close the third gap, because a process can be stopped between any check and its system call. Writing each frame at once would make it smaller, at a system call for each
frame. A subscriber cannot check either: it shares no clock with the relay, and cannot tell this from its own slow link. It shows in most runs.

- **Rejected, on paper.** Not trusting any late timer. A publisher that sends less than it declared would then age without bound on a relay under a CPU quota.
- **Cost.** Frames that follow expired ones in the backlog of a relay's stall can be black although they are in time.
- **Tests.** `PollTrackerTest`, `FramesThatExpiredAtThePublisherMakeNoLaterFrameLookYounger`, and the regression case `paused_relay_emits_late_visible_frames`. Its earlier
  assertion is the variant `--until_delivery=1`, an expected failure for the third cause.

## A fourth pattern

The case failed once in a run of all tests, and in 2 of 60 runs beside a build. One of those was the test's error: it took the time of `kill()` for the start of the pause, and the relay still
processed a frame that was published 2 ms later. It now waits until every thread has stopped, with the same assertion.

The other, and 2 of 90 later runs, had a visible frame that was 0.31 to 0.33 s old. In the two whose earlier frames were listed, over 1 s of that stream's frames was answered at once. The likely cause is that
`PollTracker` counted a slice of 5 ms as a read of all connections, although this stream's backlog was left. `ArrivalEstimator` then starts its schedule at that time, and the older frames advance it too far.
That is inferred from the clients' times, and 02fe6bb was not run.

Without that lower bound, a publisher that sends less than it declared would age without limit. The estimate should go instead: `HedgedFrame` already has the sender's time, which `SenderClock` turns into a
measured wait. `InputFrame` needs the same field.

### The fix

An `InputFrame`'s dimensions are used only if no frame follows, so those four bytes now carry the send time (`FrameStamp`), after `PublishOpen.has_frame_stamps`. A relay of 02fe6bb ignores both, so nothing is negotiated,
and a frame is no larger. A new message type would have needed the relay's answer first, which leaves the first frames without a time.

The measured delay counts only as far as the relay's own stalls explain it, because a phone's uplink may deliver 5 s of frames late. Stalls with less than a deadline between them count as one, so a slice of 5 ms proves no read.
That bound was unsafe for the estimate, whose error accumulates, and is safe for a measurement.

The regression case passed 18 of 18 runs on a busy machine. That alone cannot show a rate of 1 in 50 to be gone; `FramesThatExpireInTheBacklogOfAStallAreBlackHoweverUnevenTheyWere` and
`StallsWithAShortRunBetweenThemExplainOneDelay` test the two causes. Clients of 02fe6bb keep the estimate, and so the bug.
