# An SRT output loses its last frames

Found by an independent model test of the connectors, in 5 of 5 runs. The peer received 30 or 31 of 32 frames with SRT's default latency, and 16 with
2 s. `subscribe` exited with 0.

## Cause, by reading

`Encoder::finish` closes the socket at once, and the receiver evidently discards the packets that are not yet due.

## Status

Open; no fix has been tried. A fix could keep the socket open for the negotiated latency, which libav may not expose.

`tests/regressions/srt_output_loses_last_frames.py` is an expected failure.
