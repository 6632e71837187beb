# A loss that cannot be excluded limits the policy until the next key frame

**Problem.** [input-loss.md](../input-loss.md) left three gaps under `strangers`: frames that a sender discards before it numbers its packets, overwritten bytes in a file, and RTP padding with H.265.

## Discarded frames

The bitstream hides such a loss if its numbers fit again: after a whole cycle, or after a key frame and as many frames as the number counts. What remains is a valid stream with a timestamp gap, exactly as after a pause.

| Option | Verdict |
| --- | --- |
| Obscure after a gap | The earlier design. It hid the creator whenever a camera lowered its rate, and its threshold was tuned six times to avoid that. |
| `creator_only` for every RTMP phone | Safe, but RTSP cameras and browsers can discard too, so no live input would keep `strangers`. |
| A counter from the sender, in an SEI unit | No phone sends one. |
| **`creator_only` until the next key frame, after a gap that could hold a hidden loss** | Chosen. A false alarm costs the scene and not the creator, so the bound can be conservative instead of tuned. |

`BitstreamChecker` already knew how many lost packets the bitstream would show, for the sake of padding. A step of the timestamps that cannot hold more frames than that is safe.

- A lost frame's step is taken as 7/8 of the *shortest* of the last 32. Jitter shortens that minimum as it shortens the gap. A mean or median follows uneven steps upward, which is how the earlier thresholds missed key frames.
- The first step has no earlier one. Assuming `--fps` would restrict the first interval of every slower input. It is judged with the second step instead, and the relay shows no scene in the first 10 pictures anyway.
- With B-frames one loss is several gaps in display order, so every gap counts. Decoding times would be exact, but RTP has none.
- The frame number 0 had counted as "shows no loss". It shows up to 15.

| Of 240 losses of 1 to 40 frames, with a key frame every 33, those with a damaged picture under `strangers` | Before | After |
| --- | --- | --- |
| H.264 | 13 | 0 |
| H.264 with B-frames | 20 | 0 |
| H.265 with IDR frames | 5 | 0 |
| H.265 with CRA and B-frames | 0 | 0 |

**Cost.** Of 32 sample videos (Intel's, CC BY 4.0), one is restricted: its camera skipped the second frame, and its 2 s have one key frame. An AVI file that ffmpeg writes with MP3 starts with such a gap too. One Chromium session over WHIP had none.
No real phone was measured.

## Overwritten bytes

| Of 100 MP4 files with 64 bytes of one frame overwritten, those with a visible damaged picture | H.264 before | After | H.265 before | After |
| --- | --- | --- | --- | --- |
| Zeros | 34 | 0 | 96 | 0 |
| Random bytes | 33 | 33 | 93 | 93 |

Zeros are how a disk, a download or a sparse file loses data, and a slice cannot have three in a row. At a slice's end they may be padding, so they restrict and do not obscure.

Other data is altered content, which no container checks. It is stated as a limit. Rejected, on paper:

| Option | Why not |
| --- | --- |
| Decode again with a changed last byte, to learn whether the slice's end was read | It finds only a slice that ends early, doubles the cost, and the last byte of an intact slice need not change a pixel. |
| A second, stricter parser | It cost 1.2 times the decoding, and changed coefficients can still be valid. |
| `creator_only` for every file | The same file would get `strangers` once it is transcoded, or pushed over RTSP. |

## Padding with H.265

A picture's reference set names every frame that is still needed, so a gap of fewer packets than the frames since the last IDR frame, and at most 7, is checked by the bitstream as with H.264.
My first tests did not exercise this: x265's key frames are CRA frames, which reset no count.

**Left to do.** A sender that stamps frames after it has discarded some leaves no trace, except in its sound. Codecs other than H.264 and H.265 have no check for zeros.
