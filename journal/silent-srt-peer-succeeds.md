# A silent SRT sender passes for a normal end

Found by an independent model test of the connectors, in 3 of 3 runs. With its sender paused or killed, `publish` exited with 0 after 5.2 s, instead
of with 1 after 10 s.

## Cause, by reading

libsrt's idle timeout of 5 s precedes the product's, and the demuxer takes every `EIO` of an SRT input for the sender's disconnection.

## Status

Open; no fix has been tried. A fix could treat `EIO` after several silent seconds as an error.

`tests/regressions/silent_srt_peer_succeeds.py` is an expected failure.
