# A stranger inside the creator's ellipse was not held

**Found by** an independent model test of the masking. A stranger who was found in one frame and missed in the next seven was shown in 35 of 35 such
frames if the creator was unmatched in the first, and after every move to another relay.

**Cause.** A frame without the creator recorded no stranger, and a frame that the relay had not seen counted as one without strangers.

**Fix.** Such a frame records all its faces. A later frame excludes them, except the one at the creator's own position; without that exception each
failed match would hide the creator for 10 frames. A frame that shows the creator waits for its predecessors with both policies, and hides the creator if one is unknown.

**Cost.** The creator is hidden for 10 frames after a move, or after a frame that was never dispatched.

**Test.** `tests/regressions/recognition/stranger_in_ellipse_is_not_held.py`.

**A frame that fails.** A later reading, and an independent model test (21 of 21 frames), found that a frame without a quorum recorded nothing, so a stranger in its only valid result was visible inside the ellipse in the next frame, with both policies.
Every valid result now records its faces, as a frame without a match does. A frame without any valid result still records none, and does not hide the creator.
The tests are `stranger_of_black_frame_is_not_held.py` and `StrangerInTheOnlyResultOfAFailedFrameStaysHiddenForTenMoreFrames`.
