# The cost of a gateway's stream

## Beside 02fe6bb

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

## Left to do

Workers are now over half of the cost. One detection of 640 x 480 takes 9.6 ms in oneDNN with AVX-512, at best, of 13 runs for each layer.

| Step | Expected gain, calculated |
| --- | --- |
| Under `creator_only`, the gateway's own search in place of the second worker. It needs a measurement of that search. | Half of the workers' time |
| Small decoys in YuNet's padding rows, in place of 120 rows | A fifth |
| Fusing each 1 x 1 convolution with its depthwise one and the pooling. The 64-channel layers are already at the FMA limit, so only the 16-channel stage (2.05 ms) and memory traffic gain. | A fifth |
| x264 `ultrafast`; shared memory in place of pipes | About 0.05 cores each |
| A relay without thumbnails sends raw canaries, 18 Mbit/s whatever the number of streams | |
