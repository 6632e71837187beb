# The cost of a gateway's stream

## The first gateway beside 02fe6bb

`bench/video/cost.py`, alternating, for 10 s each, on 8 virtual cores of a busy Intel host with AVX-512 and no AMX. It counts every node but the store, with both codecs and the canaries.
02fe6bb ran `publish` and `subscribe` on files, without MediaMTX or sound. Both got `--cores 32`, without which 02fe6bb may refuse the stream. The clip is Intel's two-person head-pose video,
scaled to 720p and repeated from 12 to 30 frames/s, which favors the reuse of embeddings.

| | Gateway, cores | 02fe6bb, cores | Ratio (goal 0.4) | Gateway, Mbit/s (goal 30) | 02fe6bb, Mbit/s | Black frames: gateway; 02fe6bb |
| --- | --- | --- | --- | --- | --- | --- |
| `creator_only` | 1.98, 2.00, 1.95 | 4.33, 4.45, 4.91 | 0.40 to 0.46 | 24, 41, 41 | 929 to 933 | 0 of 926; 37 of 1,626 |
| `strangers` | 4.01, 4.23 | 6.66, one run | 0.6 | 33, 31 | 1,053 | 1 of 610; 31 of 547 |

For `creator_only` the workers take 1.15 cores, the gateway 0.34, the encoder 0.22, the decoder 0.13, and relays, controllers and MediaMTX 0.05 each. The idle cluster takes 0.25.
The 41 Mbit/s are probably the standby's raw canaries, which end with its first hedged thumbnail. The p99 delay of a mask was under 30 to 80 ms, and under 120 to 140 ms with `strangers`.

With a load average above 200 on the host, 02fe6bb was 99% black. The gateway then lost no frame of `creator_only` in one run, but 199 of 258 with `strangers`. On 6 shared cores it lost 137 of 384 with `creator_only`.

## Reusing embeddings

Two faces took two searches and two SFace embeddings in every frame. That is more than 33 ms, so the gateway used 0.88 cores and
carried only 24 of 30 frames/s. With `FaceTracker` it uses 0.34 cores at 30 frames/s.

Box overlap cannot carry an identity across frames: a cut puts a stranger in the same box. The tracker compares the luma of the face, less its local mean, with the frame that was
recognized, after a search over shifts, for at most 9 frames. The local mean is removed because lighting dominates the raw correlation of any two faces.

`video_tracking` dissolves each of the first 1,000 people of LFW into 20 others, aligned on the same box, which is the worst case. Nothing was tuned on them except the choice between these two rows.

| Correlation | Followed at 40% of the stranger | 50% | 60% | 100%, a cut | Embeddings for each frame: head poses, signing, corridor |
| --- | --- | --- | --- | --- | --- |
| 0.9 | 6,212 of 19,790 | 884 | 35 | 1 | 0.20, 0.24, 0.36 |
| **0.95** | 634 | 16 | 2 | 1 | 0.27, 0.31, 0.48 |

The one cut is between two copies of one photograph, which LFW has under two names. The clips are Intel's sample videos at their own frame rates, 12 frames/s for head poses.
How often SFace itself matches such blends is not measured.

## Tuning

| Change | Gain by itself |
| --- | --- |
| [Streamed networks in fixed point](video-inference.md) | A worker's attempt: 14.9 to 7.4 ms, and 34 to 14 ms with `strangers`, together with libyuv's rotation. An embedding: 14.5 to 7.1 ms. |
| A face that is not shown is embedded 4 times a second while someone is shown, and otherwise at most 16 times | Not measured by itself. Two similar faces are still embedded in every frame, so that a twin keeps hiding both. |
| JPEG canaries from the start, for SFace's workers | An idle cluster sends 2.9 Mbit/s. A stream's 24 to 41 became 24. |
| x264 `ultrafast` with deblocking, CABAC and the 8 x 8 transform | 9.0 to 4.7 ms offline, for 1.1 dB less at 56% of the bit rate; then CRF 21. On a cluster the encoder's 0.22 cores barely fell. |
| The canary that follows a frame has a scene of 180 rows | 42% of the pixels; calculated as 3.3 ms of a worker's time |
| [Soft masks](soft-masks.md) | A cost of 0.5 ms, and 2.2 ms with `strangers` |
| Reuse at a correlation of 0.99, not 0.95 | A cost of 1.9 ms |

**Reuse leaked in dissolves.** The table above had counted only whether the tracker follows a blend from a pure face. But SFace itself matches a blend of about half, and the tracker continues from there.
`footage.py transitions` has 690 frames of dissolves in which the stranger has half of the picture or more. No setting showed any of the 1,080 frames of the stranger alone.

| Correlation | Shown, of 690 | The gateway's thumbnail and recognition, ms |
| --- | --- | --- |
| 0.95 | 31 | 4.4 |
| 0.98 | Not run | 5.0 |
| **0.99** | 15 | 6.3 |
| No reuse (with JPEG at quality 100) | 8 | 11.8 |

## Beside 02fe6bb again

As above, but the clip's 12 frames/s are played at 30, so its faces move 2.5 times as fast as in life and no frame repeats. The host's load was 35 to 90 on 32 cores. The build differed from the final one in the shoulders' cells.

| | Gateway, cores | Its black frames | 02fe6bb, cores | Its black frames | Ratio |
| --- | --- | --- | --- | --- | --- |
| `creator_only` | 1.45; 1.66; 1.71 | 0 of 979 | 4.47; 4.80; 2.96 | 44%; 0; 92% | 0.32; **0.35**; 0.58 |
| `strangers` | 2.32; 2.35; 1.94 | 0 of 975 | Refused; 3.07; refused | 92% | No valid pair. Against the earlier 6.66, 0.35. |
| `creator_only`, AVX2 | 2.23 | 0 of 333 | 4.88 | 1% | 0.46 |
| `strangers`, AVX2 | 3.00 | 2 of 340 | 6.90 | 18% | 0.43 |

02fe6bb skips work when its frames are black, so only the run without any is a fair ratio. `ONEDNN_MAX_CPU_ISA=AVX2` limits only the networks, not the codecs. `creator_only` sent 24 Mbit/s and `strangers` 31 to 34, of which the idle cluster has 3.
An earlier build, with the old masks and a correlation of 0.95, took 1.32 cores in one run.

deface, with conda-forge's ONNX Runtime on one thread, 640 x 360, solid covers and x264 `superfast`, took 2.8 CPU seconds for each further second of the same clip, in one run. It neither recognizes nor verifies.

## Capacity

A relay's loop admitted 200 pictures a second, for its own recognition of raw ones. It now admits 750, because admission cannot tell a gateway's stream from a small raw one. Raw 720p is still limited by its bytes, but small raw pictures
can now be admitted beyond what a loop can mask, by about half at 360p (calculated). Then only the relay's measured load refuses them.

**Sixteen streams have not been run.** `capacity.py` failed twice on cores that were shared with idle-priority work, at a load above 80. On 8 cores it admitted 3 streams, with 23% blanks, and on 12 cores 4, with 18%.
Further phones were refused by the worker pool. The processes used only 3.2 and 3.9 cores, and most blanks were missing frames, not black ones. Their cause is not known.

## One worker, small decoys and int16

| Change | Gain by itself |
| --- | --- |
| Under `creator_only`, the gateway's search around its candidates replaces one worker | One attempt of 6.6 ms, for 0.5 ms more on the gateway, and 7 Mbit/s |
| Decoys of 42 pixels in one row, so a payload has 416 rows instead of 480 | An attempt: 7.7 to 6.6 ms. A thumbnail: 27 to 19 KB. |
| [Depthwise layers in int16](video-inference.md#depthwise-layers-in-int16) | 12% of a detection, and 8% with AVX2 |
| [Reuse at a correlation of 0.98, with a test of the local means](dissolves.md#reuse) | A fifth of the embeddings |
| JPEG at quality 65 or 50 for a scene of over one bit for each pixel | A street's thumbnail had 50 KB, which is 39 Mbit/s with `strangers` (calculated), and now has 31 KB. With 65 alone it had 33 KB, and took 26.4 Mbit/s at about 25 frames/s. In 99 photographs of crowds, 2 of 339 faces were exposed with and without either. |

**Does the gateway find as much as the second worker?** It searches the same pixels at the same scale, in a window of about twice the face's size, and a face is a candidate only if that window holds its ellipse with a margin.
With a worker that omitted every stranger, `placements.py in-front` exposed 0 of 200, as with two correct workers. Outside the ellipses, everything is bounded by its cells, whoever is there. A much larger face that only touches the window
could be missed by the gateway, and then depends on the one worker; the test's strangers are at most as large as the creator.

A payload of 384 rows would have put decoys of 22 pixels right under the scene. I kept the gap of 14 rows, which stops a face at the bottom edge from counting as a decoy. No frame of the manual's footage failed its decoys.
Faces that the bottom edge cuts are now exposed in 2 of 800 placements, against 5 with the large decoys and 8 on 02fe6bb.

## Beside 02fe6bb on an idle machine

An AMD EPYC with AVX2 alone and 32 virtual cores, with both policies at once on 16 cores each, for 12 s. It had no footage, so the clip is `animate.py` of a still with two people. Each row is one alternating pair.
02fe6bb's runs waited 38 to 60 s for the host's CPUs in all, and the gateway's about 1 s.

| `creator_only`: gateway; 02fe6bb | Ratio | `strangers`: gateway; 02fe6bb | Ratio | 02fe6bb's black frames, of 600 each |
| --- | --- | --- | --- | --- |
| 1.31; 5.32 | 0.25 | 2.48; 7.74 | 0.32 | 0; 9 |
| 1.10; 5.01 | 0.22 | 2.09; 7.14 | 0.29 | 0; 4 |
| 1.31; 5.75 | 0.23 | 2.55; 8.20 | 0.31 | 0; 4 |
| 1.25; 4.45 | 0.28 | 2.40; 6.53 | 0.37 | 0; 0 |
| 1.32; 5.06 | 0.26 | 2.51; 7.37 | 0.34 | 0; 1 |
| 1.31; 6.59 | 0.20 | 2.52; 9.32 | 0.27 | 1; 14 |

The gateway had no black frame. Of its 1.31 cores, workers took 0.42, the gateway 0.39, the encoder 0.21, the decoder 0.13, and relays and controllers 0.13. With `strangers`, workers took 1.55.

With real footage (the two-person head-pose clip) on 4 cores of a busy Xeon, `creator_only` took 0.96, 1.07 and 1.08 cores, and `strangers` 1.65, 2.15 and 1.65. 02fe6bb was not run there. deface, set up as before, took 3.6 and 4.0.

## Faults with `strangers`

`measure.py faults --policy strangers` publishes raw pictures. Three attempts on 4 to 8 cores of a host with a load of 140 had 6 to 45% black frames without any fault, and each ended with a refused stream. No stranger was exposed in the five streams that ran.
The manual therefore has that table only for `creator_only`.

## Left to do

| Step | Expected gain, calculated |
| --- | --- |
| Admission still counts two dispatches for each frame of `creator_only` | Twice the streams for each worker |
| The four rotated copies of `strangers` are nearly half of an attempt, on each of two workers | 0.35 cores with AVX2, if each worker searched two. One faulty worker could then expose a sideways face. |
| Pictures are copied six times between decoder and encoder, through pipes and vectors | 0.05 cores |
| SFace in int8 | 0.05 cores |
| One stream's embeddings share one thread | With AVX2, three or four moving persons lower the frame rate. |

## Quality 50 was withdrawn

With a third JPEG quality of 50 for the most detailed scenes, the background of `test_policy_is_chosen_for_each_stream` was covered where it has no face, in both runs. It passed without that step, which was removed.
Figures that were measured or calculated with it do not hold for such scenes: `strangers` may need more than 30 Mbit/s there.
