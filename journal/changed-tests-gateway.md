# Tests that changed with the gateway

Relays no longer ask workers for embeddings (see [gateway.md](gateway.md)). All are in `tests/unit/verify/region_verifier_test.cpp`.

| Test | Change | Reason |
| --- | --- | --- |
| `CreatorIsHiddenUnlessBothWorkersNameTheSameFace` | A worker dissents by omitting or moving the face, not by its embedding | Workers' embeddings are ignored |
| `OnlyPixelsInsideEveryWorkersEllipseAreVisible` | Now `OnlyPixelsInsideTheRelaysEllipseAreVisible` | Only the relay computes an outline. `WorkersThatReplayTheCreatorsEmbeddingRevealNothing` still shows that a worker cannot enlarge it. |
| `WorkersThatReplayTheCreatorsEmbeddingRevealNothing` | The real creator now stays visible; the stranger is still hidden | The forged embedding has no effect at all |
| `NobodyIsVisibleIfTwoFacesMatch` | The relay's detector gives the second match, and one worker omits that face | Stricter |
| `FrameWithoutAMatchHoldsItsStrangersButNotTheCreatorsFace` | The match fails for lack of a reference | Workers' candidates no longer decide it |
| `DisclosureHasTheSceneTheOutlineAndTheRelaysOwnDistance` | Expects the relay's outline, not an intersection | As above |
| `ImplausibleResultsAreWrong` | Its last, correct result waits for the recognition | Recognition starts at the quorum |
| `PictureWithoutFacesTakesAsManyEmbeddingsAsACrowd` | Now `WorkerComputesNoEmbeddingSoACrowdTakesNoLonger` | The same outcome: a worker's time does not depend on the faces |

The regression case `damaged_relay_model_quarantines_all_workers` waited for 12 wrong canaries on the damaged relay, which now has none. It
waits for 12 of either outcome, and asserts what it did. `tests/unit/dispatch/verdict_test.cpp` still has a relay that takes every answer for wrong.

`tests/integration/video_pilot.sh` follows the manual, which now starts a gateway in place of `examples/mediamtx`. The assertions of
`test_video_pilot_of_the_manual_shows_only_the_creator` are unchanged, and `test_mediamtx.py` still tests the examples.

The fault `skip_face` kept the larger of a worker's two candidates. Without candidates it keeps the largest of several faces, and none of one, as before.
