# A silent SRT sender passes for a normal end

Found by an independent model test of the connectors, in 3 of 3 runs. With its sender paused or killed, `publish` exited with 0 after 5.2 s, instead
of with 1 after 10 s.

## Cause, by reading

libsrt's idle timeout of 5 s precedes the product's, and the demuxer takes every `EIO` of an SRT input for the sender's disconnection.

## A first fix

The end was an error if no data packet had arrived for libsrt's idle timeout. An independent model test found that a sender with a latency of 5 s, which waits that long before
it closes, was then taken for silent: libsrt counts no keep-alives, and does not tell why a connection broke.

## Fix

An input's socket gets an idle timeout of 2,000 s, so the product's 10 s apply, and `EIO` means a shutdown. The option must be set before the connection and libav 5.1 does not
offer it, so the codec defines `srt_create_socket` itself, and fails if the option has not taken effect. A dead sender is now reported after 10 s instead of 5.

The tests are `tests/regressions/media/silent_srt_peer_succeeds.py` and `srt_close_after_latency_is_a_timeout.py`.
