# Two close drains blanked a few frames

- **Found by** an independent model test of the frame path: 2 or 3 `not_retained` frames when a stream's two relays got SIGTERM 5 to 20 ms apart.
- **Cause.** While the subscriber read the first relay's last frames, the publisher passed through the second to a third. The subscriber went to the highest epoch,
  and dropped the second relay once it left the placement. That relay also exited at once, because it had only watches.
- **Fix.** Both clients follow epochs in order, and keep a relay with a higher epoch. A draining relay that had the publisher waits 400 ms for subscribers that only watch it.
  The simulator then found the same loss in 1 of 3,000 seeds, with a publisher that returned to its first relay after 33 ms. A subscriber now fetches such frames from the watched relay.
- **Cost.** A relay with viewers stops up to 400 ms later. Subscribers of earlier releases still skip those frames.
- **Tests.** `tests/regressions/placement/two_drains_blank_frames.py`, `FailoverTest.TwoDrainsWithinOneServiceTimeBlankNothing` and `MoveAndReturnWithinOneServiceTimeBlankNothing`.
