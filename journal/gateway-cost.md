# The cost of a gateway's stream

## Reusing embeddings

Two faces took two searches and two SFace embeddings in every frame. That is more than 33 ms, so the gateway used 0.88 cores and
carried only 24 of 30 frames/s. With `FaceTracker` it used 0.31 cores at 30 frames/s.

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
