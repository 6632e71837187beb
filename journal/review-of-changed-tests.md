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

# Changes with the gateway, the backend API and the common cutoff

A second model review, again by a model that wrote none of the tests. It read each removed or changed line of `tests/` and `scenarios/` since 3750b71, and the gateway's
earlier changes in cf9ec6b6 and 6c5dad64, against the `changed-tests-*.md` files and `start-of-stream-retention.md`. It did not rerun replacements on a build with the bug.
No existing scenario changed, and no expected failure was added. Four were removed. The only new skip is the cipher's test on a processor without VAES.

## Weaker

| Test | What it lost | State |
| --- | --- | --- |
| `test_guest_is_shown_through_the_gateway_until_revoked_or_expired` | Every picture at the viewer after a revocation or an expiry had to hide the guest. Now one does, and the relay's own audit log vouches for the rest. | Restored afterwards: no picture from the first such check on may show the guest. |
| `RandomizedRun::wait_until_ready` | It accepts a pool that its steady streams fill, so such a run does not show that admission resumes. | Listed after the review. Its author reports that the one seed which needs it also fails on 02fe6bb. |
| `EndedStreamIsReplacedAfterTheLossOfATenth…`, deleted | No test asserts that outcome, because the product no longer has it. | Listed. It is the behavior of 02fe6bb. |
| `StallsThatAllRelaysShareMoveNothingWithAnySeed`, an expected failure | Its two replacements permit a move at the first stall, or have shorter stalls, and use 3 seeds instead of 24. | Listed, and still a known issue. The other 21 seeds were not run. |
| `FollowsAPeerAtOnceAfterACountedLoss` | Its tolerance is 0.05 instead of 10^-6. | Listed |
| `Election.EachTermHasOneLeader…` | Seven terms may take 40 rounds instead of 20. The check for two leaders is unchanged. | Listed |
| `test_ended_stream_frees_its_capacity…` | One forced frame instead of five, and hedged frames count toward the total | Not listed; the test itself is new |
| `test_earlier_segments_are_withheld…` | A fast phone may be 16 s ahead instead of 3 s. | Not listed; it follows the fix for a phone that connects with a backlog |

## Restored after the review

| Test | What it had lost | Now |
| --- | --- | --- |
| The gateway's check of seccomp | It read only each process's main thread. | Every thread again |
| `gateway_reads_replaced_phone` | Its phones no longer passed MediaMTX, so it could not fail. | Replaced by a test of WHIP with a control |
| `WitnessLeaksNothingWhenEveryWorkerStartsToSkipFaces` | A proposed change would have passed a mean of 2.26 s instead of 2 s. | It was dropped, and the product recovers sooner. |
| `test_subscriber_waits_for_each_next_stream…` | It waits for the first answer before it publishes. | A further test starts a stream during the handshake. |

## Confirmed

| Change | Why the present test is as strict |
| --- | --- |
| Eight tests of `region_verifier_test.cpp`, and `damaged_relay_model_quarantines_all_workers` | Workers' embeddings no longer decide anything. Each test hides the same strangers, and the verdict on quarantines is unchanged. |
| `video_pilot.sh` | It follows the manual, with the same assertions. |
| `LateSubscriberGetsBlackForEvictedFrames…` subscribes after 3.2 s | A new test has the earlier time, and requires the old result of a second subscriber. The longer retention also suffices for `election_blanks_first_frames_of_subscription`, so only a unit test shows that a follower answers. |
| RTP tests allow `creator_only` | Only after a loss with B-frames or a tenfold step. Damaged pictures must still be obscured. |
| The page's Undo succeeds after an unrelated change | On real controllers, setting the override again changes its fingerprint in all four ways: HTTP without an ID, the command, that of 02fe6bb, and through the relays. No test has the text "other overrides changed" any more. |
| `UnreachableRelaysTest` asks the leader | It also asserts the follower's answer. |
| `GrayLinkTest.HedgingStreamsLoseLittle`, `StandbyWithoutALease…`, the promise check's stalls | Tighter limits, or the same assertion under a wider fault |
| `test_every_operation_follows_the_specification` omits six operations | All are new. No test sends five of them a missing or a publish token; a script with 8 kinds of token gave the right status for each. |
| The tests of masks | What must be hidden is unchanged, or follows the documented cells. They did not bound the resolution around the shoulders, which `ShouldersHaveAtMostSixCellsAcross` now does. |
| A quarter of the simulated creators use substreams; limits recalculated for 87%; 133 streams instead of 123 | The checkers and the absolute limits are the same. |
| The gateway's tests retry a phone after `NO_CAPACITY` | It is their set-up. Refusals are asserted without a retry. |
| `make test` runs a cluster for every three cores instead of four | No assertion changed, but each test has less CPU time. |
| `paused_relay_emits_late_visible_frames` waits until the relay has stopped | The assertion is about frames that were published to a stopped relay, and its limit and pauses are unchanged. The case still fails in about 1 of 50 runs, through a known issue. |

## Changes from 747217b9 to b68b4ca0

A model that wrote none of them read every hunk that removes a line from an existing test, model or scenario, and those of the benchmarks' scripts up to 2be41cb7. It did not run them. Its own changes to the promise check have
[another reviewer](changed-tests-promise-check.md), except for two that only apply with `--cells`: the known limit on the last frames, and the order of events across a move.

| Weaker | How | Judgment |
| --- | --- | --- |
| `RandomizedRun::check_visibility` | A successor gets one lease and 1 s, instead of 5 s. | Only with a longer lease than the default, or during a mandatory wait. A real run had such a successor black for 7 s, which is now a known issue. |
| `RandomizedRun::is_filled_by_steady_streams` | With `witness`, it expects up to 50 canaries a second less capacity for each relay. | It is an upper bound, not a count. A full pool must now admit a small stream, which is stricter. |
| `MaskTest.CoverDependsOnly…` | A cover may have six cells of its own across. | The product shows more of a stranger than before. [soft-masks.md](soft-masks.md) has the author's evidence, which was not repeated. |
| `StreamedNetworkTest` | A tolerance of 0.03 instead of 0.02 | It follows the rounding to int16. |
| `test_policy_is_chosen_for_each_stream` | It waits for 12 pictures in a row without the scene, instead of asserting the last 5. | A scene that appears only now and then under `creator_only` would pass. A stranger still fails. |
| `six_cells.toml` | It measures 4 s instead of 8. | The scenario is new, but its figure needs that statement. |
| `compare_peers.py`, `measure_storm.py` | The shared ratio uses a gateway's certificate. The storm's load runs at nice 5, with another window. | Their figures cannot be compared with earlier ones. |

| Not weaker | Why |
| --- | --- |
| The regression cases' directories, and paths of documents | No assertion changed. |
| `ConcurrencyLimitTest`, `ShortQueueAfterAllStreamsHaveReturned…` | Deleted with mechanisms that were added after 747217b9 |
| The HLS test, `gateway_check.py`, `SlowDissolveEndsTheReuse…`, `DrainToARelayThatHasJustStarted…`, `CipherProviderTest` | Stricter, or no longer skipped |
| `QueuedRequestIsSentOnce`, `NameResolutionTest`, `WritesFullPackets…`, `TlsSessionTest`, `EmbeddingScheduleTest`, two of `ShardMoveTest` | Another set-up for the same outcome |
| `test_alerts.py`; the audit in `test_backend_control.py` | One new metric needs webhooks. The second repeats its query for up to 10 s, with the same assertions. |
| SRT may have `strangers`; a guest's revocation may get 404 | The product changed, and new tests cover both. |

Another model has read the two exemptions of `--cells`. The first matches the manual's limit on a stream's last frames. The second turns the check of the events' order off for every creator in a run with moves, also for those
who never move, so that order is unchecked with moves.
