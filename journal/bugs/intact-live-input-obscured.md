# Intact live input with B-frames was obscured

**Found by** an independent model test of the media path. With H.265 over RTSP, the creator was visible in 0 of 150 frames.

**Cause.** RTP and Matroska carry no decoding times. libav's guesses step forward and backward, and each forward step counted as a loss.
MediaMTX also puts its first decoding times 1 ms apart, so the first normal step looked like a gap.

**Fix.** For those containers with B-frames, gaps are sought in the presentation times of decoded frames. Steps of up to 2 ms
do not enter the mean. Trusting any decoding time that differs from its presentation time failed: guessed ones do too.

**Cost.** With those containers a gap is seen in display order, so a B-frame before a lost reference frame was damaged and not obscured.
Such B-frames now wait for the next other frame, and a gap obscures them too. That delays them by up to their run's length.

**Test.** `tests/regressions/media/intact_live_input_obscured.py`, `test_first_decoding_times_that_are_1_ms_apart_are_no_loss` and
`test_lost_frames`, whose case for reordered H.264 in Matroska failed without that wait.
