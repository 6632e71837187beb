# A sequence jump stalled a controller

**Found by** an independent model test of the status page: 16 picture requests stalled the leader for 6 s.

**Cause.** A request built a response for each frame of a run of 2²⁰ black ones, although only the first is sent.

**Fix.** It ignores every frame after the first.

**Test.** `tests/regressions/delivery/black_run_stalls_controller.py`.
