# A truncated MP4 or Matroska file passes for a complete one

Found by an independent model test of the connectors, in 2 of 2 runs. `publish` sent 16 of 32 frames of a file that was cut in half, from a path or a
pipe, and exited with 0.

## Cause, by reading

The demuxer takes every `AVERROR_EOF` for a complete input.

## Fix

The end is an error if the last packet was short, if the last sample of an MP4 index lies beyond the input, or if libav has logged a premature end of Matroska.
A live sender may still disconnect at any byte. MPEG-TS and raw streams declare no length, so their truncation cannot be seen.

The tests are `tests/regressions/media/truncated_file_succeeds.py` and `test_truncated_file_is_an_error`.

That error, like any other of the input, skipped the decoder's flush, which lost the last complete pictures of a video with B-frames. The flush now comes first
(`test_truncated_file_yields_each_complete_picture`).

## Open: other containers

A later independent model test cut each container at 12 random offsets. The decoder exited with 0 for 8 cuts of AVI with audio, 5 of FLV with audio, 3 each of fragmented MP4 and MXF,
and all of WMV and Y4M; for none of MP4, MOV, Matroska, WebM and IVF. libav reports a plain end of file there, and exposes no declared length, so each container would need a parser of its
own. None was built. Every complete picture is still published. `tests/regressions/media/file_truncated_in_audio_succeeds.py` is the expected failure.
