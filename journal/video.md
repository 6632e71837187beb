# Real pictures

## The problem

Release 0.2.0 said that a real detector is a transform plugin. None fitted: a plugin had to treat tiles independently
and be bit-exact, and its known answers were 16 x 16 pixels, which no model reads. A dlib plugin with its model disabled
passed conformance, and 150 of 150 frames went out unblurred and `verified`. There was no color, timestamp or codec.

## Workers return regions, and the relay masks

| Option | Why not |
| --- | --- |
| Workers return masked pixels, and two results must be equal | Embeddings differ between BLAS kernels, so correct workers disagree. Each result is 1.4 MB, and each worker needs the full picture. |
| Workers return regions and an `is_creator` flag | Two workers with a stale or wrong reference face would name a stranger, and only a canary would notice. |
| Workers return every embedding, and never get the reference face | They could not stop at the first match, so every picture would pay for two recognitions: 15 ms more where the creator is the largest face. |
| **Workers return regions and the one embedding that matched** | Chosen. The relay repeats the comparison, 128 multiplications. A result has about 600 bytes. |

Only the last was built; the others were rejected by the reasoning above.

The plugin interface has detection and embedding only. Matching, enrollment, the limit of two recognitions and masking
are host code, so a plugin cannot get them wrong.

The first plan was to reveal the detector's box around the creator. HOG's boxes come in steps of 20% and include
background, where a stranger may stand. The outline now comes from the landmarks that recognition computes anyway, and
stays inside the cheeks. It is also steadier from frame to frame.

The obscured scene has 5 colors along its shorter side. A block size in pixels was the obvious choice, but then the
resolution of a missed face grows with its size: 32-pixel blocks leave 12 across a 400-pixel face.

## Decoys

The first design put three portraits at random positions in the band. A detector's box is only accurate to about 20
pixels, so by my estimate the regions of another frame would fit in some percent of frames, and two workers that are both
one frame stale would pass together. Remembering recent layouts needs state for each stream. Instead the band has six
slots, and the pattern is `1 + (a * sequence + b) mod 61` with secret `a` and `b`: no state, and any result that is 1 to 60
frames old is wrong for certain. The fault injector's `stale` mode keeps the current binding, so only this can catch it.

Decoys are not recognized, because each would cost 15 ms. The embedding check covers what that would have shown.

The band costs 29% more pixels at 640 x 360. Two worries about it were tested:

| Worry | Test | Result |
| --- | --- | --- |
| A correct detector fails a canary or misses a decoy, and is quarantined | 160 seeds of `conformance detector`: 3,840 canaries and 800 bands | 0 failures |
| A face at the bottom edge suppresses a decoy | 150 scenes with faces of 70 to 300 pixels, up to 30% of them below the edge | No decoy was lost. Of 139 faces that were found without the band, 9 were missed with it, all of them 30% outside the picture. |

## Detector time

CPU time of one call in ms, on 640 x 464 pixels, on a machine that was busy with other work:

| Build | Detection | One recognition |
| --- | --- | --- |
| `-O2` | 30 | 20 to 21 |
| `-O3` | 20 to 30 | 15 to 20 |
| `-O3 -mavx2 -mfma` | 14 to 17 | 14 to 18 |

I first kept only the portable build, because 6 ms seemed small. It is not: admission multiplies the slots by the share
that is usable within the deadline, and that share falls quickly once an attempt takes more than a third of it. On the busy
machine, canaries took about 75 ms and a pool of 12 slots was allowed 16 to 22 frames/s, less than one stream. So the plugin
is built twice and the host selects one. Recognition hardly gains, because most of it is in Debian's libraries: of all
samples, 29% were in OpenBLAS's `sgemm` and 15% in dlib's `img2col`.

A third recognition would put the worst case at 65 ms on a quiet core, so the limit is two. The price is that the creator is
hidden while two larger faces are in the picture.

Not built: one recognition for each picture, with the relay naming the candidate from the creator's last position. It would
save a third of the worst case and work in any crowd, but the creator would be hidden for some frames after each jump, and
the request would depend on earlier results.

Admission is conservative with this detector. With 12 slots on the busy machine it refused even the first stream in four
runs, although the same pool had carried one with 0 black frames of 300 and a p99 delay of 92 ms in a quieter minute. The fault
runs therefore use the default of 8 slots for each worker. The first cost run, at a load average of 100, is not in the docs:
the subscriber received only 31 of 41.5 MB/s, so about a quarter of its frames were black, and the script did not count them yet.
Its workers took 4.3 cores, and the single process 2.5.

## The codec is a child process

A shared object would have needed a thread for libav's blocking reads, a way to interrupt it, and position-independent
copies of the static libraries. A child process needs none, reuses `FrameReader`, and keeps the parser of a phone's bytes
out of the process that holds the token. It costs one copy through a pipe, which is part of the `publish` and `subscribe`
rows in docs/guides/video.md.

Two wrong guesses, both found by tests:

- I kept an H.264 orientation message in effect until the next one. libav exports no matrix for 0 degrees, so a phone that
  turned back stayed rotated. It now lasts until the next key frame.
- I took a live input's rate from libav's estimate. After 0.5 s of a 5 frames/s RTMP stream the result was the cap of 30,
  and an estimate that is too low would drop frames for the whole stream. A live input now declares `--fps`.

## Judging the output

`bench/video/exposure.py` compares the detail of each quarter of a face in the input and the decoded output, at the
position where the clip has put it. It uses no detector. On the unmasked clip it reports every face in every frame, and a
test checks that after a lossy copy too.

The clips have only three people, and one photograph of each, because few portraits in Debian have a clear license. The
creator is mirrored, tilted and relit, but its recognition rate is still optimistic, and the clips say nothing about false
matches. The distance between the two frontal faces is 0.69.
