# `face register` enrolled a bystander

**Found by** an independent model test of the media path. In a photograph of a creator with a tilted head, `dlib` found only a
bystander, who was enrolled and then visible in 30 of 30 frames.

**Cause.** "Main face" meant the largest *detected* face.

**Fix.** `require_main_face` needs evidence that does not depend on what the detector missed.

| Rule | Stops |
| --- | --- |
| The face is an eighth of the shorter side wide, and its head reaches the vertical center line | A bystander beside or far behind any missed face |
| 12 copies, rotated in steps of 30 degrees, show no other face with a quarter of its area | A central bystander beside a tilted creator |
| No larger box without an outline lies outside the head | A profile, which `yunet` detects but cannot describe |

Printing the chosen box was rejected as the fix: scripts register faces, and nobody reads their output.

**Cost.** Full-length and off-center portraits must be cropped. A registration runs the detector 14 times instead of twice. Of 120
generated portraits of three people, `yunet` now refuses 1 and `dlib` none; LFW was not available. Stored faces are unchanged, so a bystander who was enrolled earlier stays enrolled.

A large, central, frontal face beside a profile that `dlib` misses is still enrolled. Nothing in such a photograph says that
the profile is its subject.

**Test.** `tests/integration/test_video_enrollment.py`, which failed with both detectors before.
