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

**Profiles and cut-off faces.** A large, central bystander was still enrolled beside those. With `dlib`, registration now also runs dlib's MMOD network, which is in the
recognition model's package. It found 5 of 5 profiles, but only 2 of 4 faces that an edge halves, so a second search has a mirrored border that completes them. `yunet`
does both searches itself. With `dlib` this takes several seconds and one more model file. A creator who faces away still cannot be found.

**Test.** `tests/integration/test_video_enrollment.py`, which failed with both detectors before.
