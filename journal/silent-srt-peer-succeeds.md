# A silent SRT sender passes for a normal end

Found by an independent model test of the connectors, in 3 of 3 runs. With its sender paused or killed, `publish` exited with 0 after 5.2 s, instead
of with 1 after 10 s.

## Cause, by reading

libsrt's idle timeout of 5 s precedes the product's, and the demuxer takes every `EIO` of an SRT input for the sender's disconnection.

## Fix

The end is an error if no packet has arrived for libsrt's idle timeout. The time comes from libsrt's packet counter, because libav delivers each packet one latency
later. A sender that pauses for 5 s and then closes is reported too.

The test is `tests/regressions/silent_srt_peer_succeeds.py`.

**An open regression.** An independent model test found that a sender with a latency of 5 s, which waits that long before it closes, is taken for silent: only data packets count as arrivals.
No frame is lost, and the old bug was a false success, so the fix stays. `tests/regressions/srt_close_after_latency_is_a_timeout.py` is the expected failure.
