# Raw H.264 plays at the wrong speed

**Found by** an independent model test of the codec. With the default `--fps` of 30, an input of 60 frames/s plays at half its speed, and a pipe of 15 frames/s at twice its speed.
The bug is **open**, and the case also fails on release c7dc7ce.

**Cause.** Raw H.264 has no timestamps, and `InputTimeline` counts a missing one as one frame at the declared rate. Only a file is analyzed for its rate, which `--fps` then limits.

**No fix was tried.** The stream's optional timing information could supply the duration. Until then, `--fps` must be the input's rate.

**Test.** `tests/regressions/media/raw_h264_has_wrong_speed.py` is an expected failure.
