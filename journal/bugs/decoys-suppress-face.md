# Decoys hid a face at the bottom edge from the detector

**Found by** an independent model test of the media path. With `strangers`, a close-up that the bottom edge cut was visible in 6 to 17
of 80 frames, depending on the secret pattern.

**Cause.** The detector reads the scene and the decoys as one picture. It joins a cut face with the decoy below it, or discards it
as a duplicate of that decoy.

| 2,000 random faces at the edge | Missed only because of the decoys | Of those, with about half of the face or more in the picture |
| --- | --- | --- |
| Before | 77 | 24 |
| A gap of 14 pixels | 65 | 21 |
| The gap, and a search of copies of the scene alone (chosen) | 6 | 0 |

**Fix.** The copies of [rotated-faces-exposed.md](rotated-faces-exposed.md), which has their cost, contain no decoys. The 6 are the tops of
heads; the copies also find 167 faces that the upright scene alone does not. A gap as high as a close-up was not built: it would
add 40% to the picture, for both policies.

**Test.** `tests/regressions/recognition/decoys_suppress_face_at_bottom_edge.py`.
