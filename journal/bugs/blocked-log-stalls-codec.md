# A blocked log stalled the codec

**Found by** reading the codec after [the same fault in `subscribe`](blocked-log-stalls-subscribe.md).

**Cause.** libav, libsrt and the damage report wrote to standard error with blocking calls.

**Fix.** All three drop a line while it is not writable. The final error waits for 1 s.

**Test.** `test_full_log_pipe_does_not_block_the_decoder`.
