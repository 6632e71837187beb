# Tests that the single overload mechanism changed

| Test | Change | Reason, and what asserts the outcome now |
| --- | --- | --- |
| `load_limiter_test.cpp` | Deleted | `load_shedder_test.cpp` has the same outcomes: no shedding for stalls, idle resources or timely frames; a proportional share; no restoration of a stream that does not fit; prompt recovery. `QueueAtTheWorkersLowersOnlyAnExistingLimit` and `LoadOfOtherRelaysDoesNotDelayAStreamThatFits` tested deleted rules; `OverloadScenario.ShortageWithoutControllers...` and `shed_streams_stay_black_without_leader` assert their outcomes. |
| `Shedding.LossOfATenthOfTheWorkersShedsNothing` | Deleted | The leader does not shed. `OverloadScenario.FullPoolSurvivesTheLossOfATenth` |
| `Shedding.LoadNearTheMeasuredCapacity...`, `StreamsReturnOnce...` | Deleted | `CountedLossWithinTheErrorOfTheDemand...`, `AllStreamsReturnSoonAfterTheShortage` |
| `Shedding.NewestStreamsAreShedWithoutOscillationAndRestored` | Deleted | `OverloadScenario.ShortageBlanksTheClustersNewestStreamsInProportion` and `KeptStreamsStayIntactAndShedOnesRecover`. **Weaker:** the order was exact, and 8 of 200 streams may now be out of order within a second. |
| `Shedding.ResumedLeaderDoesNotRepeatAStaleThreshold` | Deleted | There is no threshold. `returning_leader_sheds_healthy_streams` |
| `Shedding.SlowdownOfTheWholePoolSheds` | Deleted | `HiddenSlowdownCostsKeptStreamsUnderHalfASecond`, unchanged |
| `Shedding.FewSlowWorkers...`, `WorkersThatOnlyTheLeaderHasLost...`, `RestartedOrPausedLeader...` | Moved to `Admission` | They assert the capacity or the stream count instead of a threshold. |
| `SurgeIsAdmittedBeyondTheRoundTripOnlyAsItsLoadIsMeasured` | Deleted | Little's law is deleted. `SurgeWhoseFramesArriveInBatchesLeavesTheReserve` |
| `RefusalIsFinalOnlyOnceASmallDecreaseOfTheCapacityHasLasted` | Replaced by `BriefSlowdownRefusesNoStreamAndALastingOneDoes` | A brief slowdown now admits the stream instead of delaying it. The limit returns within 3 s instead of 1 s. |
| `PoolCapacityTest`: three tests of the backlog limit, and `FaceLoadsLowerTheAdmissionLimitBefore...` | Deleted, apart from `WaitsAreNoSlotTime` | The mechanisms are deleted. A relay that sheds gets no new streams: `OverloadedRelayTest`. No test saturates the workers' event loops. |
| `SlowdownIsFoundAtOnceAndHoldsAfterShedding` | 21 s instead of 0.4 s | Admission's estimate is slow by design. Relays react to the slowdown: `HiddenSlowdown...` |
| Other `PoolCapacityTest`s | Results carry a slot time instead of busy slots | The limits for stalls, lost workers and false reports are as strict or stricter. |
| `kStreamLimit`, `PoolThatWasScaledDown...`, `LastStreamsWait...`, `reconnect_storm` | Recalculated for 86.4% | The new limit |
| `admission_surge`, `admission_leader_change`, `batched_surge`, `slow_face_loads_surge` | `min_refused_streams` is 687, 687, 240 and 171 | Recalculated for 87% |
| `raised_quorum.toml`; `test_admission.py` | 66 streams instead of 60; 104 frames/s instead of 96 | Both must lie just below the limit. `RaisedQuorumRefusesNewStreams` is no expected failure any more. |
| `AbandonedStreamResumesOnlyIfThatShedsNoOther` | Admits 209 streams, as the old limit did | A full pool that has lost a tenth now has no room to resume one more. |
| `RaisedQuorumThatDoesNotFitThePool...` | Requires 1,000 shed frames instead of 2,000 | That bound only shows that shedding happened, and fewer frames are now shed. The upper limits are unchanged. |
| `OverloadTest` | Iterations of 75 ms instead of 68, and one shed stream instead of two. | Shedding now needs missed deadlines. Every black frame must still be `shed`, because the standby serves the missed ones. `BacklogThatMissesNoDeadlineShedsNothing` keeps the old load and allows no black frame. |
| `WireTest.OmittedPayloadAfterAWholeFrameIsStillShed` | A service time of 100 ms instead of 60 | Its set-up needs missed deadlines. |
| `WireTest.OnlyTheHighestTermSheds` | Announces the order instead of a threshold | The same assertions |
| `returning_leader_sheds_healthy_streams` | Its set-up accepts `no_worker` for `shed` | Nothing is shed without workers. |
| `StreamsWithoutPublishersCauseNoShedding` | No longer an expected failure | Fixed |
| The promise check | No exemption for a failed leader's threshold; the new usable utilization | Stricter |

## The common cutoff

See [shedding-order.md](shedding-order.md).

| Test | Change | Reason, and what asserts the outcome now |
| --- | --- | --- |
| `Admission.EndedStreamIsReplacedAfterTheLossOfATenth...` | Replaced by `PoolThatHasLostWorkersKeepsItsReserveForTheNextLoss` | The memory of the pool's earlier size is deleted. **A changed outcome:** a full pool that has lost a tenth replaces ended streams only below 78.3% of its earlier capacity. 02fe6bb did below 78.5%. |
| `RelaysLearnTheMedianShare...` | A change of 0.01 is announced | The hysteresis is now in `find_cutoff`, where `LoadPercentiles.Cutoff...` tests it. |
| `FollowsAPeerOnlyIntoAShortageThatItHasSeen` | Replaced by `FollowsAPeerOnlyIfTheShedLoadWouldNotFit` and `FollowsAPeerAtOnceAfterACountedLoss` | The second has the old steps. It allows 0.05 around the peer's share, which now includes the excess. |
| `RaisedQuorumThatDoesNotFitThePool...` | 133 streams instead of 123; the limits are unchanged | With 123, too few frames were shed for its lower bound. Stricter. |
| `kStreamLimit`, `ReserveSetsTheLimit`, `PoolThatWasScaledDown...`, `OneDistantRelay...`, the promise check | Recalculated for 87% | The new limit. `reconnect_storm` keeps its absolute limit. |
| `quiet_relay_recovers_late` | No longer an expected failure | [Fixed](bugs/quiet-relay-recovers-late.md) |
| `RandomizedRun::wait_until_ready` | Also accepts a pool without room for a further stream, if its load is exactly the steady streams' and its capacity is within a tenth of the true one | **Weaker**, for such pools only. Seed 104 needs it, and failed in the same way before this work and with 02fe6bb. A leaked reservation or a low estimate still fails. |
