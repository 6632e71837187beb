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

## With the ingest process

See [gateway-ingest.md](gateway-ingest.md).

| Test | Change | Reason or replacement |
| --- | --- | --- |
| The regression case `gateway_reads_replaced_phone` | Deleted | Its SRT and RTMPS phones no longer pass MediaMTX, so it could not reach the race. `test_decoder_that_may_read_another_whip_phone_shows_nothing` forces it for WHIP, has a control, and fails without the confirmation. |
| `test_clients_without_permission_or_capacity_are_refused` | It no longer counts "is publishing" in the phones' server's log. Viewers' refusals are in the authorizer's log. | RTMPS does not reach that server. It asserts that each phone prints the cause before it has written a frame, and that one stream was admitted and none ended. |
| `test_viewers_outlast_failures_of_codecs_and_of_the_gateway` | The phone is disconnected by the gateway's death, not by its next process. It sets `drain_seconds = 0` and `core_count`, and finds a decoder by its creator. | Stricter: an HLS viewer also joins while the gateway is down. `test_full_gateway_drains_to_a_second_one` has the drain. |
| `test_sound_is_in_sync_and_stops_with_the_masks`, `test_srt_with_h265_reaches_hls_and_outlasts_a_phone_without_the_passphrase` | The URL has the derived stream ID and passphrase | `srt_passphrase` is deleted. The assertions are unchanged. |
| `media_authorizer_test.cpp` | It calls the two functions that replace the class, with real tokens | Every case remains, and some have more assertions |
| `assert_viewer_gets_creator_and_sound` | It also waits until the recording has the creator | A count of verified frames does not imply that. The assertions are unchanged. |
| `Gateway.start_phone` without a URL, and the phones of creator 43 that must be admitted | It connects again after `NO_CAPACITY`, and returns once it is admitted | With five clusters on 8 cores, the workers once allowed 4 of the 5 frames/s |

## HLS sessions, the output clock and SRT's policy

| Test | Change | Reason |
| --- | --- | --- |
| `test_earlier_segments_are_withheld_after_a_force_black_and_a_termination` | Replaced by `test_new_hls_viewer_gets_nothing_from_before_its_connection` | It asserted the 401 of a deleted mechanism. The new one decodes what a viewer gets, with the gateway cut off, and keeps the assertions on an unpaced phone and a termination. |
| `gateway_check.py`, HLS | It polls one session's playlist, and excuses no refusal | Stricter |
| `gateway_history.py`, sound | A sound is compared only with a picture that is still on the screen | A picture can now be replaced within 25 ms |
| `gateway_history.py`, browsers | It no longer excuses the 20 s after a phone's stall or reconnection | Stricter |
| `gateway_clients.Phone` | It never sends a frame twice | A reconnection within 0.1 s of a key frame repeated it, which the check reported as a violation of P2 |
| `test_policy_is_chosen_for_each_stream` | It waits for the expected pictures, and its first phone uses SRT | It failed whenever a black frame fell into its last second. It now requires 10 pictures with the scene and 12 in a row without, instead of 5 and 5. |
| `QueryAndSrtOnlyNarrowThePolicy` | SRT gets `strangers`, unless its query narrows that | The decoder now sees its losses: `test_decoder_sees_a_loss_that_only_the_sequence_numbers_of_srt_show` |
| `Gateway.start_phone()` | Every phone is offered until it is admitted. Tests of refusals use `offer_phone()`. | A busy host lowers the pool's capacity |

`test_only_the_creator_is_shown_while_a_relay_dies_and_workers_lie` required that a refused `subscribe` prints nothing. It is refused at the first verified frame, so on a busy host it printed black frames first. The test now allows those, which have no pixels. No second model has reviewed this change.
| `test_browser_publishes_with_whip_and_watches_with_webrtc` | The page is opened again after a refusal | Chromium's start can lower the pool's capacity, and the page did not retry |

The manual's video pilot started its viewer once the gateway's output had begun. That output now fills gaps with black frames, and the first ten that the viewer got were such frames, so the viewer waits for ten verified frames. Its assertions are unchanged.
In that test the gateway's second verified frame follows its first after 3 s. Whether the phone, an ffmpeg that loops a still, or the gateway causes that is not traced.
