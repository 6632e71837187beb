# Uneven timestamps hid a lost key frame

**Found by** an independent model test of [the gap threshold](timestamp-gap-threshold.md): 10 of 10 dependent frames were not obscured.

**Cause.** If every fifth step is doubled, 1.75 mean steps exceed the gap of one frame. The median everywhere had obscured intact input.

**Fix.** The median applies only to a non-key packet at which the previous key interval, in packets or in seconds, predicts a key frame.

**Cost.** With uneven steps, an interval that is longer than the previous one can be obscured until its end. Nothing predicts a key frame at a scene cut;
`test_lost_key_frame_of_a_scene_cut` is that expected failure.

**Test.** `tests/regressions/uneven_timestamps_hide_lost_key_frame.py` and `test_lost_key_frame_with_uneven_timestamps`.
