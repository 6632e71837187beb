# Real footage

dlib's HOG detector misses small, tilted and profile faces, which `strangers` then shows. Workers knew the reference face,
and a small, blurred photograph matched strangers.

## Runtime

Debian 12 has no ONNX Runtime, so YuNet and dlib's ResNet run on Debian's oneDNN. CPU time for one canary of 640 x 466
pixels, with two embeddings, in one run each on a shared Xeon:

| Detector | Detection, ms | Total, ms |
| --- | --- | --- |
| HOG, ResNet on OpenBLAS | 25 | 94 |
| HOG, ResNet on oneDNN | 25 | 39 |
| YuNet with one reduced copy | 12 | 30 |
| YuNet with three reduced copies, two of them rotated (chosen) | 17 | 35 |

The rotated copies are meant for large, tilted faces; their gain has not been measured. At a score of 0.6 they produced
large false boxes in 5 of 700 canaries, which displaced the creator as a candidate. They now need 0.7, and a canary
tolerates such a box. A canary face tilted by 45 degrees, or in a tile of 28 pixels, was sometimes missed by a correct
detector, so those are 35 degrees and 32 pixels.

## Match distance and face quality

255 photographs of 25 people (subjects 1 to 20 of ORL, and dlib's `examples/johns`) give 62,420 ordered pairs of different
people. Width and sharpness are medians.

| Photographs | Width | Sharpness | False matches at 0.5, both degraded | At 0.45 | True matches at 0.45, clear reference |
| --- | --- | --- | --- | --- | --- |
| Unchanged | 70 | 1.22 | 14 | 0 | 93% |
| Reduced | 32 | 1.06 | 34 | 0 | 84% |
| Reduced | 18 | 0.74 | 88 | 4 | 22% |
| Blurred | 68 | 0.98 | 54 | 4 | 87% |
| Blurred | 68 | 0.68 | 206 | 6 | 45% |
| Blurred | 68 | 0.53 | 2,904 | 844 | 3% |

With a clear reference, no row has a false match at 0.45. So the distance is 0.45, enrollment needs a width of 64 and a
sharpness of 0.85, and a match needs 28 and 0.75. These limits were chosen on this data, and admit most of the fourth row.
