# Two workers that skipped faces exposed strangers

**Found by** an independent model test of suspected faults. With `strangers` and `skip_face` on two of three workers, a stranger was
visible in verified frames: in 5 frames of ten onsets, when it was repeated.

**Cause.** Both results had the right decoys, and only the periodic canary noticed the fault.

**Fix.** A canary follows each frame to one of its workers, as in [witness-onset-leak.md](witness-onset-leak.md). Without its pass the
scene is obscured. Decoys inside the scene were rejected: they would hide real faces, and a fault that depends on a face's size or
rank would still pass them.

**Cost.** A third dispatch, which admission counts. It asks for boxes only, so it takes about a third of a frame's time; an idle pool
is charged the full time, because it has measured only periodic canaries. `creator_only` sends none.

**Open.** A fault that affects the frame on both workers, and not the canary directly after it. No known answer can expose that.

**Test.** `tests/regressions/recognition/skipping_workers_expose_strangers.py` and `SceneIsObscuredUnlessOneOfItsWorkersPassesALaterCanary`.
The case's variant `--probability=0.5` is an expected failure.
