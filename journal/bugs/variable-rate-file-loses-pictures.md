# A file whose frame rate rose lost pictures

**Found by** an independent model test of the media path: 211 of 300 frames.

**Cause.** libav guesses the rate from the first seconds, and frames above the declared rate were dropped.

**Fix.** Only frames above `--fps` are dropped. The declared rate is the highest over any second of the file. That scan delays the start by at most
2 s; a faster part beyond it is slowed down.

**Test.** `tests/regressions/media/variable_rate_file_loses_pictures.py` and `test_file_is_declared_with_its_highest_rate`.
