# Held covers were lost

**Found by** an independent model test of the media path. With `strangers`, a face that only a held cover hid was visible in 2 to 7
frames at the drains of one run, and in 5 to 11 of 480 frames beside a worker that paused.

**Cause.** The history of covers belonged to one relay, and was ordered by the time of verification.

**Fix.** `RegionHistory` is keyed by sequence number. A frame shows its scene only if the boxes of all 10 predecessors are known. It
waits for a pending one until 20 ms before its own deadline. One rule covers a drain, a failover, a failed frame and a creator's new
stream. The verifiers of one event loop share the history, so an upgrade of the detector does not split it.

Handing the boxes to the next relay was rejected: a crashed relay hands over nothing, so the rule would be needed anyway.

**Cost.** The scene is obscured, with the creator visible, for 10 frames after a stream's start, a move or a failed frame. With
four drains in 112 frames, 62 showed the scene. With the paused worker, on five saturated cores, 315 of 480 did and 100 were black,
against 463 and 17; that includes the worker time of [rotated-faces-exposed.md](rotated-faces-exposed.md).

**Test.** `held_covers_lost_on_relay_drain.py` and `held_covers_lost_with_slow_worker.py` in `tests/regressions`. Their face was
upside down, which the detector now finds, so its rows are shuffled instead. Both still fail without the fix. The deterministic
ones are `FrameWaitsForTheCoversOfItsPredecessor` and `SceneIsObscuredForTenFramesAfterOneThatFailedOrWasOnAnotherRelay`.
