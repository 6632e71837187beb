# SFace replaces dlib's recognition

**Problem.** dlib's ResNet showed a stranger in 1 of 28,000 pairs of LFW and matched 57% of the true ones. No threshold helps
([creator-recognition-errors.md](bugs/creator-recognition-errors.md)). An offline comparison of four models put SFace first, at 98% true matches for 1 false in 100,000, against dlib's 42%.

## Design

| Decision | Why | Rejected |
| --- | --- | --- |
| A third detector, `sface`, on the existing oneDNN runner | `yunet` keeps its version, so a rolling upgrade needs no new step. Batch normalizations fold into the convolutions; only PReLU was new. | Changing what `yunet` means. A second inference library. |
| `FaceEmbedder` needs model files, and `match_face()` none | They can run on different nodes | |
| A relay embeds the candidates with dlib for a creator who is registered with it | No protocol change, and no cost for other creators | One embedding of both models: twice the time for everyone |
| The match distance belongs to the model, not to the stored reference | A client that writes a reference could otherwise reveal everyone | |
| Protobuf (`EMB2`) with persons, guest IDs and expiries. One photograph stays `EMB1`. | Earlier relays read the common case. `match_face()` already enforces expiries, so no relay of this release can ignore one. | |
| A limit of 16 KiB: six persons with five photographs | At 32 KiB, a controller's response of 256 records would exceed the 8 MiB of a message | |
| Landmarks from a second pass of YuNet on an upright copy of 128 pixels | The search for the roll sees the face at only 32 pixels. Its landmarks were not measured. | |

## Method

The SHA-256 of a name splits LFW's people into two halves. Everything in the next section is from the tuning half: 5,701 enrolled photographs, 6,912 probes, 39 million false pairs. Of the other half,
only its 30 closest pairs of names were seen before the distances were fixed, to list the mislabelled ones. Its rates were then computed, and no threshold was changed afterwards.
That run used bf16, and had 86.0% and 96.6% (people weighted equally; one and three photographs) at 1 false match in 740,000 and 660,000. The manual has a second run of the final code, in f32.

## What each change gained

True matches with people weighted equally, and of all pairs, at 1 false match in 300,000. The first three rows are interpolated.

| Change | People | Pairs |
| --- | --- | --- |
| One photograph | 85.1% | 95.4% |
| Three photographs, the nearest | 93.7% | 96.3% |
| Three photographs, their mean direction | 95.3% | 97.4% |
| Each photograph averaged with its mirror image, at enrollment only: one; three | 86.4%; 95.5% | 95.9%; 97.5% |

**Wrong guess: one distance for any number of photographs.** A normalized mean has less noise, so it is closer to relatives too. At 0.95, the false matches were 1 in 269,000 with one photograph,
1 in 61,000 with three and 1 in 19,000 with five. The distances for 1 in 300,000 were 0.945, 0.921 and 0.897, so the product subtracts 0.0125 for each further photograph. Five are therefore hardly better than three.

**Wrong guess: a margin for the other half.** The plan was to tune for 1 in 600,000. But one pair of brothers, one of whom has 530 photographs, causes 90% of the tuning half's false matches. That
half is the pessimistic one, and the margin would have cost 4 points. The target was set to 1 in 300,000 before the other half was measured; it then had 1 in 740,000.

**Not adopted: subtracting the mean embedding.** It gave 87% at 1 in 2.8 million. The same man is 8% of that mean, so it mostly removes his direction. A mean over people is untried.

## The corridor

In Intel's `face-demographics-walking-and-pause` a man with glasses walks up to the camera. He was registered from the first frame of `head-pose-face-detection-male`, without glasses.
His distance is 1.1 to 1.3 while his face is under 50 pixels wide in 720p, about 0.95 at 60 to 75 pixels, and 0.75 to 0.88 close up. The other misses are nine frames in which he turns away.
On a cluster he was visible in 144 of the 156 frames with a face from 64 pixels (92%), and in 146 of all 190 in which YuNet finds it (77%). An earlier run, at a load of 136 on 32 cores,
had 110 and 112: every further miss was a recognition that ended after 120 ms. The relay starts it only after the quorum, and embeds two faces in turn.
The clip has 768 x 432 pixels, so a larger scene cannot help much. A looser distance for small faces would be the wrong way round.

## Threads, memory and number formats

- OpenBLAS starts a thread for each core when libdlib loads it. A constructor now sets `OPENBLAS_NUM_THREADS` and `OMP_NUM_THREADS` to 1 before `main()`, and child processes inherit them.
- **That alone did not end the hangs.** With 192 to 448 MiB of address space, 4 of 24 starts still neither exited nor became ready: OpenBLAS maps 128 MiB for each calling thread and retries forever. dlib
  called it only for the small matrices of the alignment, so its templates are now compiled without BLAS: 0 of 24. MMOD in `face register` still calls it.
- Three more failures then showed at other limits: a thread's bare "Resource temporarily unavailable", a worker that ignored its detector's failure on the first picture, and a crash in oneDNN, which does not check
  the mapping for its generated code. The first two now name their cause, and each layer first tests for 64 MiB of address space.
- bf16 was used wherever the CPU has it. On an Intel Xeon with AVX-512 BF16 and no AMX, oneDNN's primitives took 25 ms for YuNet's passes over one frame against 15.8 in f32, and 17.5 against 13.6 for SFace (two alternating runs,
  on a busy host). bf16 now needs AMX or an AMD CPU.

## Left to do

[small-and-dim-faces.md](small-and-dim-faces.md) and [video-inference.md](video-inference.md) continue this, with new distances and parallel recognition.

- A box without a recognizable face skips SFace, now that workers compute no embeddings. The relay could also start its recognition at the first result, and embed its two faces in parallel.
- SFace in int8. In f32 its 1 x 1 convolutions take 7.9 ms, at the CPU's peak, and the last layer's 25 MB of weights 2.7 ms. Every instance also has its own copy of the weights.
- The quality limits of a face were chosen for dlib, and not again for SFace.
- Guests are stored and matched, but no command adds one, and a mask shows only the creator.
- A cluster that changes from `regions` to a transform must first delete references over 4,096 bytes, because workers close a connection that sends one.
- The publishers' URLs have never been contacted; only a local server has.
