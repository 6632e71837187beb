# The first key interval of a slow live input is obscured

**Found by** an independent model test of the codec: an intact pipe of 2 frames/s is obscured until its second key frame. Release c7dc7ce shows it. An input whose every
fifth step is doubled is obscured from its first long step on, also until its second key frame. The bug is **open**.

**Cause.** `FrameGapDetector` has no history at the start. It compares the first step with `--fps`, and until it has seen a key interval it takes a key frame for due at every step.

**Why it stays.** At that point a slow input and [a loss that libav misses](timestamp-gap-not-obscured.md) have the same packets and times. Only later steps tell them apart, and a live input cannot wait for those.
Obscuring is the safe choice. For a slow input, `--fps` with its rate avoids it.

**Test.** `tests/regressions/media/first_interval_of_slow_input_is_obscured.py` is an expected failure.
