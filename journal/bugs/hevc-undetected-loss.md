# An H.265 loss of a multiple of 16 packets was not obscured

**Found by** the loss tests of [media.md](../media.md#damaged-frames): 12 damaged pictures passed as intact.

**Cause.** The continuity counter of MPEG-TS has 4 bits, and a frame has no length. The arithmetic decoder turns any bytes into
blocks, and libav does not check that a slice ends at its last block.

| Signal, for 240 losses of 2,944 bytes in four clips | Detected |
| --- | --- |
| Bytes that are appended to the frame change the picture, so the decoder read beyond its end | 87 |
| A block is never written, so the slice ended early | 51 |
| libde265 warns that a slice or a row has no end | 202 |
| Either of the last two (chosen) | 239 |

libsrt's log of drops was rejected, because it would not cover UDP or a recording.

**Fix.** For H.265 in MPEG-TS, `HevcSliceChecker` writes a sentinel into each block of a new frame, and has libde265 parse each
packet. The codec program, on 100 losses of 16 packets in each clip of 640 x 360 pixels:

| Clip | Not obscured before | After |
| --- | --- | --- |
| H.265 with wavefronts; without; with three slices | 93; 98; 91 | 0; 0; 0 |
| H.264 with CABAC; with three slices; with CAVLC | 2; 0; 1 | 2; 0; 1 |

**Cost.** The second decoder takes 1.2 times as long as libav at 720p. libde265, which already read HEIC photographs, now also
parses live input; it receives no packet that is known to be damaged.

**Open.** Damaged bytes can end a slice at the right block by chance, as in 1 of the 240. Only a checksum from the sender could
exclude that. The last row is new: libav accepts an H.264 slice that has bytes left at the last macroblock. A second
decoder could receive each frame without its last 16 bytes, and must then fail. It did so for all 8,632 intact frames of x264, but
this is not built: its false alarms with phones' encoders are unknown, and each would obscure a healthy stream until a key frame.
The rate depends on the clip: at 256 x 144 pixels with one slice and no B-frames, 60 of all 608 possible losses were not obscured.

**Test.** `test_loss_that_the_continuity_counter_does_not_show` in `tests/integration/test_video_damage.py`; for H.264,
`tests/regressions/media/loss_of_16_packets_is_not_obscured.py` is an expected failure. `test_intact_h265_passes_the_check_of_its_slices` covers eight encoder settings.
