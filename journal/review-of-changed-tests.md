# Review of tests that changed after a failure

An independent model review, by a model that wrote none of these tests. It read every change to an existing test, scenario and guarantee since release c7dc7ce,
and the earlier ones below. `promise-check.md` covers the promise check.

## Restored or made stricter

| Test | What it had lost | Now |
| --- | --- | --- |
| `LostRelayTest.Restarts…` | The limit of 30 s became 180 s when its fix was reverted. | It asserts both. **The 30 s fail**, as an expected failure and a known issue. |
| `HundredsOfViewers…` | A capacity of 223 for 200 viewers left room for the other stream's subscriber. | 200 again, filled by four streams, because one may take only nine tenths. Passes. |
| `Overrides.SurviveARestart…` | Relays now read drains from the override list, so the scripted relay no longer sees one. | `test_administration.py` asserts the real relay's `/readyz` before and after the controllers' restart, and after the undo. Passes. |
| `test_strangers_policy_hides_every_face…` | Ten frames were added before the fault, so one verified frame after it sufficed. | At most 6 black frames again. Passes. |
| `test_relay_stores_an_unconfirmed_end…` | Its wait is right: a temporary file is no saved end. But no run met such a file any more. | It plants a truncated one before the restart. Passes. |
| `follower_without_store_reported_healthy` | It did not judge `/readyz`. | `/readyz` must agree with whether a new stream, which needs one of those followers, gets verified frames. It does in 4 of 4 runs, so 503 would be the wrong answer. |
| `abandoned_grant_blocks_subscribers` | Its first limit of 3 s contradicted the documented 10 s, and 13 s had no reason. | 12 s: 10 s, the Python client's backoff of up to 1 s, and 1 s to connect. Four runs took 10.1 to 10.7 s. |
| `BandwidthLimitTest` at 0.6 MB/s | A relay that never returns passed. | The old minimum of two ejections was wrong: without any stream, that relay's canaries took 72 to 105 ms in 8 of 8 seeds, and the threshold is about 72. A new test lifts the limit and requires the return. |
| `CommonStallTest`, deleted | Its rule, that publishers wait out a long stall on noisy hosts, contradicts the documented move after 250 ms. | Its replacement, `StallsThatAllRelaysShareMoveNothing`, held only for some seeds. **It fails for 7 of 24**, now as an expected failure and a known issue. |

## Confirmed

| Change | Why the present test is as strict |
| --- | --- |
| `AccountsStayExactUnderArbitraryStatuses` counts creators | An unopened successor shares its predecessor's reservation by design. The test asserts that no second stream of a creator is open, and the sum is still exact. |
| Two tests of a faulty relay corrupt its expected output | The old ones required that workers with wrong canaries keep getting frames, against P3. That case now requires that none does, and the faulty relay may remove 0 workers instead of 3. |
| Two deadlines in the worker's queue tests | A burst frame with under 105 ms left is now promoted, which a third test asserts. Both still fail if bursts do not go last. |
| `test_edit_of_a_relays_file…` waits for the copy | The copy's seal follows the original's by design. No assertion changed. |
| Random runs of the opaque transform have two thirds of their load | A frame there takes up to three dispatches instead of two, so the share of the pool is unchanged. At the old load, 9 of 141 seeds ended with a full pool, and none broke P1 to P5. |
| Lighter video cases: fewer frames, `detection_height = 180`, more slots | On c7dc7ce, which has their bugs, these still reproduce them: `decoys_suppress_face_at_bottom_edge`, `held_covers_lost_on_relay_drain`, `hevc_rotation_outlasts_its_sequence`, `rotation_lost_with_dropped_frame`, and on two cores, `skipping_workers_expose_strangers` in 1 of 2 runs, `held_covers_lost_with_slow_worker` in 1 of 3 and `head_at_bottom_edge_blanks_other_streams` in 1 of 1 whose set-up succeeded. |
| `test_relay_killed_in_the_middle_of_a_frame…`, `test_stop_token_admits_no_old_disk`, `stop_token_unused_beside_stalled_member` | The first two changed only how they reach their precondition, which the first still asserts. The third gained a variant. |
| `RareErrorsOnEveryWorkerLeaveThePoolUsable` | The minimum of 14 workers is back, except while seven wrong canaries coincide, for which P3 requires the quarantines. |
| `NewLeaderDeniesTheStream…` waits 35 s more | The earlier denial was a wrong answer for a stream that can resume. A creator without one keeps the old bound. |
| `own_canary_blanks_slow_transform` accepts a refusal | P5 allows it. The refusal must name that cause, and the control must still get its frames. |
| `bench`: twice the load threads, and 40 s for missing frames | The offered load and the limits are the same, and a frame after 5 s still fails as `overdue_frames`. |
| `paused_relay_emits_late_visible_frames` | Its old assertion remains, as the expected failure `--until_delivery=1`. |
| `RaisedQuorumThatDoesNotFitThePool…` runs for 16 s | That eases only its minimum of shed frames, which was doubled, and of dispatches. A new test limits the delay of the quorum. |
| `test_video.py` lets a late recognition hide the creator | Only as often as the relay counts one, and the minimum of frames that show the creator is unchanged. |
| `test_short_run.py` allows for the host's stalls and for chance | It ignored those 28 checks before. |
| The remaining changes | New cases, stricter assertions, or changed interfaces. The weaker lines of `guarantees.md` state the cost of a fix or a listed issue. |

## Not restored, or not verified

| Change | State |
| --- | --- |
| `ZoneTest`: a stalling relay is no longer ejected if its zone has no healthy one | Two expectations and a line of `guarantees.md` changed with the product, which gains on noisy hosts. The loss elsewhere is a known issue. |
| The simulator's P5 check skips a publisher's second admission after an expired grant | The leader may still count the first grant, so the checker cannot tell whether it adds load. |
| `registry_million.toml`: 200 streams instead of 500 | The original passes in the simulator, which has no etcd. It was not run on real processes, for lack of cores. |
| `ten_times.toml`: 10,000 streams instead of 400,000 | The original passes at `--scale 0.1` (40,000 streams, 4 minutes). Unscaled it has never finished, so nothing tests ten times the target's running streams. |
| `measure_overload.py` ramps for 10 s, and `bench` ends streams 150 ms after their last frame | Both keep a real cost out of the figures: a surge on a nearly full relay (`relay-overload.md`), and a burst of ends (`scale.md`). |
| The promise check's `visible again` allows 13 s instead of 5 while clients are cut off from both relays | It follows two documented connection timeouts of 4 s. The product was not made faster. |
| `parallel_canary_misses_onset`: workers become slow with their first frame | Slow workers now admit no stream. It was not rerun on a build with the bug. |
| `reconnect_storm`: the passing variant omits the timing checks | They remain in its other variant, an expected failure. |
