# Tests changed with the stream record

| Test | Change and reason | What asserts the outcome now |
| --- | --- | --- |
| `stream_end_log_test.cpp`, 7 tests | Deleted with the log of ends. | Confirmation only after the store: `StreamEndTest.IsConfirmedOnlyOnceItIsStored...` and `ClientClaimTest.ReportedEndIsNotConfirmedWithoutTheStore`. Opened streams and retention: `NextStreamTest.NamesEveryStreamInOrderOrSaysThatOneIsSkipped` and `ReplacedStreamIsSkipped...`. Batching: `StreamRecordTest.FortyThousandEnds...`. Faulty store: `StreamRecordTest.FaultyStoreLosesNoConfirmedEnd`. The key of 0.2.0: `NextStreamTest.EndsAndOpeningsOfEarlierReleasesAreImported`. Restore: `StreamRecordTest.RestoreEndsEveryStream`. |
| `stream_ledger_test.cpp` | Renamed to `stream_record_test.cpp`. Seven of its tests are unchanged. | |
| `GrantThatTheLeaderDidNotStoreResumesOnlyWithAValidToken` | Only a successor's grant is unrecorded now. With an expired token it gets `UNKNOWN_STREAM` at once, not `UNAVAILABLE`. | `GrantOfASuccessorResumesOnlyWithAValidToken` |
| `StreamOnAnUnreachableRelayIsNeitherDeniedNorResumedAfterItsExpiry` | **Shorter.** Such a stream was kept for 1 h, also by later leaders. It is now kept while its relay may hold a lease, and for 180 s by the leader that saw the relay go. | `...UntilThatRelayReturns`, `StreamOnALostRelayExpires`, and the unchanged `UnreachableRelaysTest` for relays with leases |
| `FaultyStoreEndsUpWithExactlyTheLiveStreams` | It counted the ledger's keys. | It locates each of the 60 creators. |
| `Placement.ExpiredTicketTakesOverOnlyAnUnopenedGrantOfTheSameRequestAndRates` | An expired ticket takes over no grant at all now. | `ExpiredTicketTakesOverNoLaterGrant` |
| `Placement.UnusedSecondGrantOfARequestDoesNotReplaceTheStream` | Its creator has an earlier stream, because only a successor can be granted twice. | The same assertions |
| `ControllerFaultTest.GrantThatTheNextLeaderHasReleasedAsADuplicate...` and `DuplicateGrantWhoseRelaysAreLost...` | Their set-up waits for a second placement of the same stream ID, not for a second ID. | The same assertions |
| `Placement.StreamThatThePrimaryAbandonedContinuesOnItsStandby`, `EndedStreamCanBeLocatedBrieflyAndOnlyByItsId` | The scripted relay now reports a frame count with an end, as a real one does. The first therefore sets `is_abandoned`, and the second asks for the relays. | The same assertions |
| `RandomizedRun`, recovery | **An exemption.** A stream that waits for its record's confirmation need not be visible within 5 s while a majority of controllers cannot fence a lease group whose quorum lost its disks. Those relays could still show its predecessor. Seeds 3, 6 and 11 showed it. It must be visible after that wait. | `SuccessionChecker` is new, and checks every emitted frame. |
| `replaced_stream_stays_live.py` | No expected failure any more. With `--cut=controllers` the older stream may continue while the newer one is black. | It fails if both are shown, or if the newer one is not shown after the partition. |
| `replaced_stream_stays_live_without_store.py` | Without the store the successor now waits, and the older stream continues. | It publishes frames in the successor, and fails if an older frame follows its first shown one, or if it is not shown after the store's return. |
| `unstored_replacement_is_forgotten.py` | Deleted. Its trigger was a replacement that the store lacked, and none exists now: without the store nobody is told `STREAM_REPLACED`. | `replaced_stream_stays_live_without_store.py` and `StreamRecordTest.SuccessorIsNotShownWithoutTheStore`: no overlap during the outage, and the successor is shown afterwards. `replaced_stream_resumes.py --leader-change` and `StreamThatWasReplacedAfterItsTimeoutNeverResumes`: no resume after a change of leader. |
| `unanswered_wait_misses_stream.py` | No expected failure any more. | |
| `deposed_leader_admits_older_stream_id.py` | The follower on the deposed leader's side also reaches the new leader. A leader that reaches no other controller can start no stream now, because relays need its record from a majority. | The same assertions |
| `stream_end_stored_during_alarm.py`, and five tests in `test_failover.py`, `test_python_client_end.py` and `test_stream_control.py` | They read the metric `recorded_stream_ends`. | They ask the controller for the frame count. |
| Three cases that use `count_locate_refusals()` | It sums all controllers, because followers answer too. | The same assertions |
| `test_upgrade.py` | It upgrades from 02fe6bb only. Rolling upgrades from 0.2.0, 933004a and c7dc7ce are no longer promised, and their clients are no longer run. | It also runs the Python client of 02fe6bb, and a stream that was replaced before the upgrade. `test_release_data.py` opens the data of all four releases. |
| `relay_added_during_upgrade_has_no_group_lease.py` | It upgrades from 02fe6bb instead of 933004a, which CI no longer builds. Its original cause needs relays of 933004a, and is no longer tested. | It still asserts its outcome for the supported upgrade: 20 streams on a mix of old and new relays have at most 10 blanks during 12 s without controllers. |

## Why `RandomizedRun` has an exemption

The old check required every admitted stream to be visible 5 s after the faults. That contradicts "two streams never overlap" in one state: a renewal quorum of a lease group is lost with its disks,
and one of those relays had the creator's previous stream. The controllers cannot tell that from a partition, behind which the relay shows that stream for up to 180 s. Showing the
successor sooner is the overlap of `replaced_stream_stays_live.py --cut=controllers`; the Spin variant `CONFIRMATION_IGNORES_GROUP` does so and fails. Face writes already had the same exemption, from the same `count_mandatory_waits()`.

It applies only while both hold: the leader lists a stream of that creator with `awaits_record`, and a majority of controllers cannot fence. No time limit, seed or workload changed. Once the wait has ended,
`expect_intact_streams()` requires that creator to be live without a blank frame. It is wider than necessary in one way: it does not check that the lost relays had that creator's previous stream.
Seeds 144 and 291 wait for a confirmation outside it, and still fail.
