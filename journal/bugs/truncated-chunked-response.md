# A truncated chunked download passed for a complete one

**Found by** an independent model test of the media path: 21 of 40 frames, and exit code 0.

**Cause.** libav returns a plain end of file for a close between two chunks, or with `Connection: close`.

**Fix.** The codec follows the chunk sizes in libav's trace log, and fails unless the last was 0. The cut-off frame is obscured. A second HTTP client
would have had to repeat libav's seeking, redirects and proxies.

**Test.** `tests/regressions/media/truncated_chunked_response_succeeds.py`.
