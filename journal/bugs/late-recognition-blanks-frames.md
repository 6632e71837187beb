# Late recognition blanked frames

**Found by** a model's comparison with the previous release: on four oversubscribed cores, 69 of 160 frames were black with `creator_only`, against none.

**Cause**, by reading. A frame with both results waited for the relay's own embedding of the creator until its deadline. That embedding can only reveal pixels.

**Fix.** 20 ms before the deadline the frame is emitted with the creator hidden. The overloaded run was not repeated.

Two tests of `test_video.py` still required the creator in every verified frame, so a noisy host could fail them. `late_releases_total` now counts such frames, and the tests excuse only that many.

**Test.** `LateRecognitionHidesTheCreatorInsteadOfBlankingTheFrame`.
