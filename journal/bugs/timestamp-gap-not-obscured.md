# A loss after an outage or after the first frame was not obscured

**Found by** an independent model test of the media path: 22 of 22 damaged frames showed the scene.

**Cause.** A gap entered the mean step, and so raised the threshold for the next frames. The first step was never checked. The new
tests also showed that piped Matroska was not checked, because its packets had no decoding time.

**Fix.** The threshold is relative to the mean of 15 steps [without the outages](timestamp-gap-threshold.md), and for the first step to `--fps`. Inputs without decoding times use
presentation times; see [intact-live-input-obscured.md](intact-live-input-obscured.md).

**Cost.** A live input that starts at under an eighth of `--fps` is obscured until its second key frame.

**Test.** `tests/regressions/media/timestamp_gap_is_not_obscured.py`, which now ignores the edges of covers, and
`test_loss_directly_after_the_first_frame_or_after_an_outage`.
