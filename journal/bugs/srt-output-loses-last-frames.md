# An SRT output loses its last frames

Found by an independent model test of the connectors, in 5 of 5 runs. The peer received 30 or 31 of 32 frames with SRT's default latency, and 16 with
2 s. `subscribe` exited with 0.

## Cause, by reading

`Encoder::finish` closes the socket at once, and the receiver evidently discards the packets that are not yet due.

## Fix

The codec waits for the last acknowledgment, and then for the negotiated latency plus 0.3 s. libav exposes neither, so the codec links libsrt, and reads the socket
from the first member of libav's private context, which it validates. `linger` would wait only for the acknowledgment.

The test is `tests/regressions/media/srt_output_loses_last_frames.py`.
