# A truncated MP4 or Matroska file passes for a complete one

Found by an independent model test of the connectors, in 2 of 2 runs. `publish` sent 16 of 32 frames of a file that was cut in half, from a path or a
pipe, and exited with 0.

## Cause, by reading

The demuxer takes every `AVERROR_EOF` for a complete input.

## Status

Open; no fix has been tried. A fix could fail if the last packet was short or the index has unread samples.

`tests/regressions/truncated_file_succeeds.py` is an expected failure.
