# `strangers` showed rotated faces, and faces behind the creator

**Found by** the measurements of [real-footage.md](../real-footage.md), and again on a cluster by an independent model test.

**Cause.** YuNet is reliable only within about 45 degrees of upright, and misses a face of which the creator's head leaves a strip.

**Fix.** For `strangers`, `find_regions` also runs the detector on half-size copies of the scene in four orientations. The relay
requests that in the payload's timestamp, so a worker's own configuration cannot disable it. The relay also covers the creator's
head around the visible ellipse.

| Exposed in single pictures of 720p | Before | After |
| --- | --- | --- |
| Rolled by 45 to 315 degrees, 32 to 47 pixels, of 200 | 139 | 40 |
| 48 to 95 pixels, of 200 | 55 | 1 |
| 96 to 600 pixels, of 400 | 10 | 0 |
| `hopper.jpg` turned by 90 degrees, of 100 | 61 | 0 |
| Partly behind the creator, of 400 | 74 | 63 with the copies alone, 0 with the cover |

A copy's box that is centered on a candidate is dropped, because it would hide the creator. With that rule, 1 of 300 upright faces
gained an overlapping box. Copies of full size would take 50 ms more, which leaves no time for a retry.

**Cost.** With AVX2, an attempt takes 58 ms instead of 40. Admission's reserve grows with that time: together with the canary of
[skipping-workers-expose-strangers.md](skipping-workers-expose-strangers.md), six slots of a busy host admitted 5 frames/s instead
of 9, and in an independent measurement 5 or 6 instead of 9 to 34. More scenery is covered, and so is the creator's hair. A worker of the previous release ignores the request.

**Open.** Small rotated faces and partly covered ones. A policy that shows whatever a model misses cannot exclude them;
`creator_only` does.

**Test.** `tests/integration/test_video_exposure.py`, in which `test_small_rotated_face_is_covered` is an expected failure.
