# Uneven timestamps hid a lost key frame

**Found by** an independent model test of [the gap threshold](timestamp-gap-threshold.md): 10 of 10 dependent frames were not obscured.

**Cause.** If every fifth step is doubled, 1.75 mean steps exceed the gap of one frame. The median everywhere had obscured intact input.

**Fix.** The median applies only to a non-key packet at which the previous key interval, in packets or in seconds, predicts a key frame.

**Cost.** With uneven steps, an interval that is longer than the previous one can be obscured until its end.

**A second loss.** An independent model test found that an interval with a lost key frame counted as one of twice the length, so the next loss was not predicted. Such an interval no longer
replaces the previous one, up to three times in a row. A sender with uneven steps that lengthens its interval can therefore be obscured in four intervals instead of one.

**A scene cut.** Nothing predicts its key frame. But libav misses the loss only if the frame numbers had just wrapped, so a gap at that count of packets is now a loss if the last 15 steps were even.
It costs 1 in 16 of a camera's isolated skips, each until the next key frame. With uneven steps that would obscure every sixteenth long step, so
`tests/regressions/media/uneven_timestamps_hide_lost_scene_cut.py` is an expected failure. The remaining bitstream is valid, so only the sender could tell the two apart. The count assumes that every frame is a reference.

**Test.** `tests/regressions/media/uneven_timestamps_hide_lost_key_frame.py` and `test_lost_key_frame_with_uneven_timestamps`.
