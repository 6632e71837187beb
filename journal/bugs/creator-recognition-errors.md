# A stranger is shown as the creator, or inside the creator's ellipse

**Found by** the measurements of [real-footage.md](../real-footage.md#the-recognition-model-is-the-limit). Most of it is **open**.

| Error | Attempt | Outcome |
| --- | --- | --- |
| A face that the detector loses inside the ellipse is visible at once | A stranger who was mostly inside the outline stays excluded for 10 frames, with both policies. Holding every stranger hid a moving creator in 5 of 22 frames. | Fixed. A hand that is taken for a face now hides a part of the creator for 10 frames. |
| A face that it never finds there is visible | The search of rotated copies | A sideways face of 18 pixels is still missed |
| `dlib` hides a creator who tilts her head | Copies rotated by 20, 30, 40 and −30 degrees, at 21 ms each | None finds her in the test's picture. `yunet` does, at a distance of 0.40, which matches. |
| 1 of 28,000 pairs matches falsely | SFace in place of dlib's model | Its published weights were again not available, nor was LFW. |

No threshold removes false matches: at 0.35 there are still 8 in 31 million, and only 14% of true pairs match. No model can tell the
creator from a photograph of the creator.

[stranger-in-ellipse-is-not-held.md](stranger-in-ellipse-is-not-held.md) has two later gaps of the first fix.

**Test.** `StrangerInFrontOfTheCreatorStaysHiddenForTenMoreFrames`. `test_face_inside_the_creators_ellipse_is_covered`, and
`creator_hidden.py` and `recognition_error_shows_stranger.py` in `tests/regressions`, are expected failures. The project has no pair of photographs that match falsely, so
the last one registers a computed embedding at a distance of 0.40 from the stranger's. It shows the consequence of a false match, not its rate.

## A moving creator was held as a stranger

An independent model test found that one failed match hid part of a moving creator's face for up to 10 frames. The unmatched box was compared with the creator's current position.
It is now compared with the first matched position after it. Test: `tests/regressions/recognition/moving_creator_is_held_as_stranger.py`.
