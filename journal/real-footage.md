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
detector, so those are 35 degrees and 32 pixels. The sections from "Data for the second round" on supersede this one.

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

## Data for the second round

Nothing above was measured on held-out data. The split was fixed before the first run. Tuning data: every second of 200
validation photographs of WIDER FACE, every third person of LFW, deepface's 62 test portraits, and four of Intel's videos
(`face-demographics-walking`, `store-aisle-detection`, and the two `head-pose` videos with the woman). Everything else is in
[the manual](../docs/results/video-accuracy.md), and no constant was changed after it had been run. Tuning ran the detector in one
process on single frames.

## Recall

Faces from 32 pixels that stay exposed in the WIDER photographs, of 435. The thresholds are by stride.

| Thresholds | Exposed | Unoccluded, of 285 | Visible outside heads | Lists of faces that overflow, of 100 |
| --- | --- | --- | --- | --- |
| 0.3 (before) | 35 | 7 | 94.5% | 2 |
| 0.3, `detection_height` 450 and 540 | 31, 27 | 4, 3 | 95% | 1 |
| 0.15, 0.2, 0.3 | 19 | 2 | 89.9% | 5 |
| 0.1, 0.2, 0.2 | 14 | 1 | 86.7% | 7 |
| 0.05, 0.2, 0.3 | 11 | 1 | 73.9% | 18 |
| 0.1, 0.2, 0.3, and 0.3 for boxes below 12 pixels (chosen) | 15 | 2 | 90.4% | 4 |

I expected resolution to matter more than the threshold. These copies of the photographs have only 416 x 416 pixels, so they
may understate its gain. The price of the low threshold is covers on hands.

## Rotated copies

1,200 LFW faces of 128 to 800 pixels in 720p, rolled by 0 to 90 degrees:

| Copies | Exposed |
| --- | --- |
| None | 33 |
| Upright only | 32 |
| Both rotated ones, with or without the upright one, reduced 4 times (before) | 5 |
| Reduced 6 times; 8 times (chosen) | 4; 5 |
| Reduced 8 times with a box filter | 7 |

A first sample of 400 faces, with few large ones, showed a gain of 3 and nearly made me remove them. The upright copy stays
for photographs and large detection heights. Two faults of the copies appeared only on other data:

- They put an oversized box around the upright face in 20 of 620 close-ups, which hid the creator. A threshold of 0.8 left 2,
  and doubled the exposed faces. Dropping a box that overlaps a confident face of the full picture left 0, at no cost.
- On a cluster, one cover hid an empty corridor completely, and 42% of that video was visible. The tuning runs had skipped
  frames without faces. A rotated picture on a black background looks like a head: 6 of 460 scenes had such a box, and 2 with
  the earlier reduction. A size limit removed them, but exposed 11 of 800 large faces instead of 3. Repeating the edge pixels
  removed them and exposed 5. That video is now 95% visible.

Faces of 40 pixels that are rolled by 45 degrees or more are still missed in about a third of the cases.

## Enrollment

| Portraits refused for their number of faces, of 62 | At their size | Enlarged to 1080p |
| --- | --- | --- |
| Every box counts (before) | 23 | 44 |
| A box counts only if a second detection at a fixed size confirms it | 18 | 39 |
| Large faces also come from a copy of 360p; unenrollable bystanders do not count | 5 | 5 |
| With the two fixes of the rotated copies | 1 | Not repeated |

I blamed low scores, but the main cause was scale: YuNet splits a face of 500 pixels into parts, and takes necks for faces.
Detecting only in the reduced copy would let dlib miss a smaller person, and enroll the stranger in front of them.

## Canaries

The detector from before this round failed 0 of 4,000, so counting failures said little. The margins did. The worst profile
had 0.06 left of the cover's margin of 0.4, because the portrait's chin lay outside its expected box; recropped, it has 0.15.
At a detection height of 1080 the stranger had up to 720 pixels and 0.06 left; limited to 240 pixels, it has 0.27.

## Time for one attempt

An AMD EPYC (Zen 5) whose other cores were busy; the same binary took 27 to 38 ms within minutes. Before: 59% in oneDNN's
kernels, 11% in dlib's resampling, 8% in its landmark predictor. The large convolutions ran at about 165 GFLOP/s, which is two
512-bit FMAs a cycle at 2.6 GHz. So f32 had no headroom, and only fewer or narrower operations could help.

| Change | Gain, in alternating runs |
| --- | --- |
| Copies reduced 8 times, and integer resampling | 31.0 and 35.8 ms to 32.1 and 30.8; detection alone by 1.6 and 2.1 ms |
| bf16 for weights and inner tensors | 23.3, 28.8 and 24.4 ms to 16.6, 16.9 and 17.9 |

With bf16 the floor for the roughly 2 GFLOP of an attempt is
about 6 ms. The rest is the first layers, whose tensors exceed the L2 cache, the ResNet's 11 MB of weights, and the
predictor's cache misses. One run over a mosaic of the five roll candidates was not built, because each takes 0.2 ms. With AVX2 alone an
attempt went from 54 to 45 ms. Without bf16, admission refused the stream on six cores, so its cost on a cluster is unmeasured.

## The recognition model is the limit

6.57 million pairs of different people of LFW, and pairs of different photographs of one person. The second photograph is a
face of about 65 to 190 pixels in 720p. About a dozen false matches are LFW's duplicate identities and twins.

| Distance | 0.35 | 0.40 | 0.45 (kept) | 0.50 | 0.55 | 0.60 |
| --- | --- | --- | --- | --- | --- | --- |
| False matches | 6 | 30 | 260 | 1,376 | 7,306 | 37,645 |
| True matches | 13% | 32% | 55% | 77% | 90% | 96% |

No distance gives both no false match and 95%. Most of the closest false pairs are of East Asian people. At 0.40 the creator
of the tuning video is lost whenever she tilts her head (0.41 to 0.43). At 260 false matches, centering the embeddings gave
44% true matches, and whitening them 65%. I did not build tracking with a looser second threshold: it would prolong every
false match, and would not help a creator who never matches once.

SFace (Apache 2.0, in opencv/opencv_zoo) would remove most of the problem. On the same tuning photographs, with CenterFace's
landmarks and OpenCV, it had 94% true matches at 30 false ones in 9.1 million pairs, where dlib has 32% in 6.6 million. It is not
in the product, because no copy with the published checksum was available here: that run used a third party's fp16 conversion.
Its time on oneDNN is unmeasured, it needs PReLU layers, and every creator would have to register again.

## Mutations

| Mutation | Test that failed |
| --- | --- |
| The relay sends reference faces to workers | `test_only_the_creator_is_visible_also_while_two_of_three_workers_fail`, because no worker became healthy |
| No bound on the outline; no minimum width for a match | `MatchWithAnOversizedElongatedOrSmallOutlineShowsNothing` |
| The union of the ellipses; only the first ellipse | `OnlyPixelsInsideEveryWorkersEllipseAreVisible` |
| No quality limit for a match; none for enrollment | `FaceWithoutDetailIsNeitherEnrolledNorMatched`; also `SmallOrBlurredFaceIsRefused` |
| Enrollment counts boxes without an outline | `FalseBoxesAndDistantBystandersDoNotCount` |

Two workers that return the creator's embedding from the stream with a stranger's outline still show that stranger, in 24 of 24
frames. One such worker shows nothing. Only a relay that computes an embedding itself could prevent it.

## Figures that the manual no longer has

With `strangers`, the faces and the visible scenery outside heads were: `classroom` 534, 94%; the corridor 208, 91%; `head-pose-face-detection-male` 319, 97%; `asl_gestures` 263, 76%; `video.mp4` 80, 73%; `hamilton_clip.mp4` 643, 53%.
The crowds are now every fourth of 394 validation photographs in their own resolution, because the earlier reduced copies were no longer at hand. 02fe6bb ran through its own verifier and detector in one process, on the same clips.
`face register` refuses 1,108 of 6,311 photographs of LFW, most for a further face, and 0.8% of the sets of three as different people.
