# Dissolves between the creator and a stranger

**Problem.** In dissolves from the creator to a stranger, a gateway showed 15 of 690 frames that were 50 to 70% the stranger, and 8 without any reuse of embeddings. So there were two causes:
SFace itself matches some blends, and a reused embedding outlasts the blend that it came from. The reverse dissolve had never been measured.

Everything was tuned on LFW's tuning half and on Intel's head-pose and corridor clips. The manual's figures are from the other half.

## What tells a blend from a turned head

743 people, each blended with one stranger, at the same position. Of the blends of 50%, 60% and 70%, SFace matched 51, 8 and 1. In 6, 4 and 1 of those, it matched the stranger's photograph too.

| Signal | In the matched blends of 50% | In real head turns, against the last second | |
| --- | --- | --- | --- |
| Cosine with the track's own earlier embedding | 0.57 to 0.78 | Under 0.8 in 11 to 23% of the frames, and in 93% for a small walking face | Rejected |
| Cosine between successive embeddings | 0.96 | 0.97 | No signal |
| **Similarity to the registered face, over its recent maximum** | 0.72 at the median, at most 0.87 | Under 0.85 in 4 to 6% | Chosen |

I had expected the first to be best, because it has the same light and camera. But pose moves an embedding in directions that the registered face does not have, while a blend takes away exactly that component.

The rule is in `RegionHistory`, which gateways and relays share, and the mask carries each match's similarity. A gateway could solve for the registered embedding from 128 of them. It is trusted as a relay is.

| Minimum ratio | Shown of 300 blends of 50 to 59%, before the fix of reuse | Corridor, three encodings | Head poses, of 1,719 |
| --- | --- | --- | --- |
| None | 19 | 167, 168, 171 | 1,580 |
| 0.80 | 4 | 166, 165, 169 | 1,478 |
| **0.85** | 3 | 164, 163, 166 | 1,452 |
| 0.87 | 1 | 164, 161, 166 | 1,433 |
| 0.90 | 0 | 164, 156, 163 | 1,394 |

**The price is a creator who turns away.** The head-pose clip consists of that, and is played 2.5 times too fast. A similarity that has rested for 10 frames counts as a new pose, which regains 20 to 30 of its frames and showed no further blend.

## The reverse dissolve

The similarity rises there, so the ratio says nothing. The relay now also reports faces that resemble nobody.

My first rule demanded 10 steady frames after such a face. It hid a creator for 10 frames after every hand over the eyes, and two regression cases failed on it. After a cut or an occlusion the similarity jumps, and in a dissolve it rises
all the time. So a match must have been steady for half of the time since the stranger, which needs no duration. Without the rule, 3 of 350 blends of 50 to 59% were shown; with it, none of 700.

## Reuse

The remaining frames had the embedding of a blend of 40%. The tracker compared only the normalized detail of a face, and the strangers who leak are those with little contrast. It now also compares the local means, which it had thrown away.

| Correlation; change of the local means | Followed from 40% to 50%: LFW; two people in one room | Embeddings for each frame: two head-pose clips; signing |
| --- | --- | --- |
| 0.99; any (before) | 27%; 18% | 0.41, 0.51; 0.72 |
| 0.995; any | 0.3%; 0 | 0.66, 0.66; 0.88 |
| **0.98; 1 luma step** | 0; 8% | 0.33, 0.45; 0.49 |
| 0.97; 1.5 | 0.8%; 30% | 0.30, 0.41; 0.38 |

With it, none of 350 blends of 50 to 59% was shown. A reuse that depends on the match's margin was not built: the margin arrives two frames late, which is a fifth of a short dissolve.

## The first run on other people

It showed 1 of 1,590 frames of LFW from 50%, and 5 of 212 in dissolves between two real videos, one of them at 72%. In those the faces do not coincide, and the creator's faint face matched again after ten frames without a match.
My test for a resting similarity had looked only for a higher one. It now demands ten matches within 5%. So those people and videos have influenced the rule, and the manual's figures for LFW are from others again.
The frame of LFW was not of that kind: the creator matched with only 0.53, and the blend of 60% with 0.49.

## What remains

- A blend is a real mixture. One of 832 still blends of 50% kept 85% of the creator's similarity, because the stranger's photograph had little contrast.
- A dissolve that is much slower than 4 s, or that stops halfway, looks like a change of light. Only the match distance then applies.
- A dissolve of two frames from a stranger looks like a cut.
- The yaw from YuNet's landmarks could excuse a turned head. The plugin interface does not return it.
