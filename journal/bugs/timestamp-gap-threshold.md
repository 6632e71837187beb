# Two regressions in the threshold for timestamp gaps

Found by an independent model test of the fix in [timestamp-gap-not-obscured.md](timestamp-gap-not-obscured.md), each in 2 of 2 runs. The earlier release had neither.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With 60 frames/s and `--fps 5`, a loss of 16 frames was not obscured. | Steps under an eighth of the *output's* step were ignored, so every step was. | Only steps of up to 2 ms are ignored. |
| Intact input with B-frames and steps of 33 and 67 ms stayed obscured. | The longer step was over 1.75 lower medians. | The threshold uses the mean of 15 steps, without those above three medians. |

The cost is that a loss of one or two frames enters the mean, and raises the threshold by up to 13% for 15 frames.

Tests: `tests/regressions/media/fast_input_loss_is_not_obscured.py` and `uneven_timestamps_obscure_intact_input.py`.
