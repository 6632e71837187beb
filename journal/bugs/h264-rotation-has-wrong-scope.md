# An H.264 rotation ended too early or too late

**Found by** an independent model test of the media path. With an open GOP, or a message with a rotation of 0, 20 of 20 frames were
upside down, and `strangers` showed every face.

[hevc-rotation-never-ends.md](hevc-rotation-never-ends.md) has the cause, the fix and its cost.

**Test.** `tests/regressions/media/h264_rotation_has_wrong_scope.py`.
