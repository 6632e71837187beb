# A leader that resumed from a pause shed healthy streams

- **Found by** an independent model's run of the promise check, and repeated on real processes in 4 of 4 runs.
- **Symptom.** The leader sheds, all controllers are paused, the workers return, and the relays restore every stream. When the controllers resume, 360 of 360 frames are `shed` for 2 s on an idle pool.
- **Cause.** After a pause the leader does not know the capacity for 2 s, and leaves its threshold unchanged. It still repeated that threshold, which had long expired on the relays.
- **Fix.** While the capacity is unknown, and until the next decision, announcements have `keeps_shedding`, as those of a new leader do.
- **Cost.** If the shortage lasts, a pause of 1 to 3 s can now let the threshold expire. The relays then continue at their kept rate until the leader decides.
- **Tests.** `Shedding.ResumedLeaderDoesNotRepeatAStaleThreshold` and `tests/regressions/admission/returning_leader_sheds_healthy_streams.py`.
