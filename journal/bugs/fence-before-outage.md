# A fence just before an outage blanks streams until it ends

**Open.** Found by the independent promise check, and repeated in 2 of 2 runs; c7dc7ce has it too. Every relay is paused for 2.2 s, a face is written, and the controllers fail before the relays resume. 360 of 360 later frames are black.

**Cause.** The unanswered push starts a fence, which the members read when they resume. It revokes every older delegation, and only a controller can issue a newer one.

**Rejected on paper.** A controller could send each relay a new delegation behind the push, with the fence. It cannot tell a paused relay from one that is cut off, though. That relay's last serial would then rise with every fence, so its lease would never end, and every write would wait for another fence.

**Test.** `tests/regressions/leases/fence_before_outage_blanks_all_streams.py` is an expected failure.
