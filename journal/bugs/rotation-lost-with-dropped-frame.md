# A rotation was lost with a dropped frame

**Found by** an independent model test of the media path. With an input at twice `--fps`, 40 of 40 frames after a turn of the
camera were upside down, and `strangers` showed all three faces in each.

**Cause.** The converter held the orientation, and saw only the frames that were kept. An edit list had the same effect.

**Fix.** `OrientationTracker` receives every decoded frame. See also [hevc-rotation-never-ends.md](hevc-rotation-never-ends.md).

**Cost.** None.

**Test.** The two `test_message_of_a_frame_that_...` tests of `tests/integration/test_video_orientation.py`.
