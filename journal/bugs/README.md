# Bugs

Each entry has the symptom, the cause, and the fix or what was tried. A later [decision](../README.md) may have replaced the mechanism. The [known issues](../../docs/known-issues.md) list those that are open.

- [Added controllers acknowledge writes that no relay has applied](added-controllers-acknowledge-without-relays.md)
- [Adding relays shed `witness` streams](added-relay-sheds-witness-streams.md)
- [Admission ignored failure domains](admission-ignores-failure-domains.md)
- [A registry alarm outlasted its repair](alarm-outlasts-repair.md)
- [An applied face write was reported as refused](applied-face-write-reported-as-refused.md)
- [`audit` confirmed a period whose last records were lost](audit-confirms-lost-records.md)
- [`audit` confirmed a period of a running relay as empty](audit-confirms-period-of-running-relay.md)
- [`audit` confirmed a handover from an unlisted relay](audit-confirms-unknown-previous-epoch.md)
- [`audit` took an upgraded relay's log for that of a cut-off relay of c7dc7ce](audit-confuses-relay-of-previous-release.md)
- [`audit` took a new relay's log for that of a cut-off relay without a log](audit-confuses-relay-without-log.md)
- [`audit` took a replacement's log for that of a cut-off relay](audit-confuses-relays-of-one-name.md)
- [`audit` confirmed as black frames that a viewer had seen](audit-misses-failover-to-earlier-relay.md)
- [`audit` said "no leak" after a restart of the controllers](audit-no-leak-after-controller-restart.md)
- [`audit` trusted a new list of relays at once](audit-trusts-new-relay-history.md)
- [`backup` of an emptied store replaced the only good backup](backup-of-empty-store.md)
- [`backup` replaced a symbolic link instead of its target](backup-replaces-link.md)
- [A backward timestamp compresses the output](backward-picture-timestamp-compresses-output.md)
- [Empty frames to many subscriptions stalled a relay](black-frame-fanout-stalls-relay.md)
- [The black frames of an outage disconnected a video subscriber](black-run-disconnects-video-subscriber.md)
- [A sequence jump stalled a controller](black-run-stalls-controller.md)
- [A blocked log stalled the codec](blocked-log-stalls-codec.md)
- [A warning blocks `subscribe` on a full pipe](blocked-log-stalls-subscribe.md)
- [A cancelled `publish` replaced the live stream](cancelled-publish-replaces-live-stream.md)
- [A restart of all controllers left a gap in every change record](change-record-gap-after-restart.md)
- [One `--undo` removed an override twice](cli-undo-applies-twice.md)
- [Commands misread values and reported success](commands-misread-values.md)
- [Concurrent revocations were lost](concurrent-revocations-are-lost.md)
- [A starting controller adopted the head of a rolled-back store](controller-adopts-rolled-back-head.md)
- [A controller exited with an unreadable directory, and kept a damaged record](controller-with-damaged-state-directory.md)
- [Two cooperating workers revealed a face](cooperating-workers-reveal-face.md)
- [A relay from a copied state directory ended the identity of the original](copied-relay-directory.md)
- [A stranger is shown as the creator, or inside the creator's ellipse](creator-recognition-errors.md)
- [One flipped bit in a backup dropped every override](damaged-backup-key.md)
- [One flipped bit in a change record dropped a `force-black`](damaged-change-record.md)
- [One damaged change record raised the alarm on every controller](damaged-record-blocks-cluster.md)
- [A relay with a damaged model quarantined every worker](damaged-relay-model-quarantines-workers.md)
- [A damaged seed replaced two intact replicas](damaged-seed-replaces-intact-replicas.md)
- [The comparison of databases stalls writes](database-hash-stalls-writes.md)
- [Decoys hid a face at the bottom edge from the detector](decoys-suppress-face.md)
- [A delayed request of `restore` overwrote a deletion](delayed-restore-request.md)
- [Viewers that had left kept their share of a relay's messages](departed-viewers-keep-their-reservation.md)
- [A deposed leader admitted streams, denied them, and answered as the leader](deposed-leader.md)
- [A direct force-black vanished with its relays](direct-force-black-lost.md)
- [A distant viewer of large frames got only black](distant-viewer-gets-only-black.md)
- [A drain just after the standby's start makes frames late](drain-to-a-new-standby.md)
- [`drain-relay --undo` had no effect while a controller was paused](drain-undo-ignored.md)
- [A flapping partition blanked running streams](empty-group-ends-group-leases.md)
- [A controller with an empty roster drops a direct `force-black`](empty-roster-drops-direct-force-black.md)
- [A stream could not end while its relay was cut off from the leader](end-on-relay-cut-from-leader.md)
- [Ending a stream took 69 s instead of 20](end-timeout-is-exceeded.md)
- [A subscriber got `STREAM_REPLACED` for a stream that had ended normally](ended-stream-reported-as-replaced.md)
- [`face register` enrolled a bystander](enrollment-registers-bystander.md)
- [Deleted faces stayed in free blocks after a reported erasure](erasure-leaves-faces-on-disk.md)
- [An erasure without free space stopped the store](erasure-needs-space.md)
- [The erasure test raced with the erasure](erasure-test-raced-with-the-erasure.md)
- [An old ticket went live after any election](expired-ticket-resumes.md)
- [Viewers with expired tokens shared one quota](expired-viewers-share-one-quota.md)
- [One creator's face changes shed the other streams](face-changes-shed-other-streams.md)
- [One `face register` was applied twice](face-command-applies-twice.md)
- [Face requests starved or blocked `force-black`](face-requests-block-force-black.md)
- [A wrong hold canary quarantined nobody](failed-hold-canary-no-quarantine.md)
- [A failed progress message ended the stream](failed-progress-output-aborts-stream.md)
- [A stream that needs over six workers was partly black](fast-stream-exceeds-affinity-set.md)
- [A fence just before an outage blanks streams until it ends](fence-before-outage.md)
- [The first key interval of a slow live input is obscured](first-interval-is-obscured.md)
- [The verdict was healthy although no follower reached the store](follower-without-store-reported-healthy.md)
- [A force-black that the target had discarded was confirmed after a move](force-black-discarded-before-a-move.md)
- [The file failure gauges stayed 0 on a frozen disk](frozen-disk-sets-no-gauge.md)
- [The timestamps of `subscribe --grace` ran ahead](grace-distorts-timestamps.md)
- [`subscribe --grace` succeeded with frames or a stream missing](grace-hides-lost-frames.md)
- [Streams stayed on a gray relay that could not be ejected](gray-relay-beyond-reserve.md)
- [An H.264 rotation ended too early or too late](h264-rotation-has-wrong-scope.md)
- [Handshakes made no progress while 6,000 clients retried](handshake-livelock.md)
- [A forehead at the bottom edge blanked several streams](head-at-edge-blanks-streams.md)
- [Most relays lost the workers, and the other relays' streams were shed too](healthy-relay-shed-for-cut-off-peers.md)
- [`status` and the page said healthy while every relay hung](healthy-while-relays-hang.md)
- [`status` said `healthy` while no relay reached another](healthy-without-lease-groups.md)
- [A drain returned after its `--undo`](hedged-drain-returns-after-undo.md)
- [Long runs of B-frames lost pictures over RTSP](held-b-frames-are-dropped.md)
- [Held covers were lost](held-covers-lost.md)
- [An H.265 rotation never ended](hevc-rotation-never-ends.md)
- [An H.265 loss of a multiple of 16 packets was not obscured](hevc-undetected-loss.md)
- [A loss that cannot be excluded limits the policy until the next key frame](hidden-losses.md)
- [A new HLS viewer got pictures from before a `force-black`](hls-replays-earlier-pictures.md)
- [An idle pool answered NO_CAPACITY after an outage of the controllers](idle-pool-refuses-after-controller-outage.md)
- [An idle pool was full just after the relays restarted](idle-pool-refuses-after-relay-restart.md)
- [A repeated import revived a replaced face after a restore](import-after-restore.md)
- [A restore without records lowered the face versions](incomplete-restore-reuses-versions.md)
- [The time and the length of an input](input-time-and-length.md)
- [Intact live input with B-frames was obscured](intact-live-input-obscured.md)
- [An interrupted repair lost `lost_creator_ids`](interrupted-repair.md)
- [One invalid UTF-8 byte hung a node whose log was blocked](invalid-utf8-blocks-event-loop.md)
- [An isolated controller denied that a node exists](isolated-controller-denies-nodes.md)
- [`keys generate` called a directory without a CA key complete](key-generation-accepts-lost-authority.md)
- [`keys generate` replaced ten files](key-generation-replaces-files.md)
- [`keys revoke` or `keys renew` by root locked every node out](keys-as-root.md)
- [`keys` commands reported success without their effect](keys-commands-report-false-success.md)
- [A killed `backup` blocked every later one in a container](killed-backup-blocks-later-ones.md)
- [One large hello stopped all admissions](large-worker-hello.md)
- [A replaced stream was later listed as ended](late-end-changes-reported-state.md)
- [A starved relay emitted late visible frames](late-frames-of-starved-relay.md)
- [Late recognition blanked frames](late-recognition-blanks-frames.md)
- [A leader with a registry alarm blocked all admissions](leader-with-alarm.md)
- [Lease groups were loaded from the wrong store](lease-groups-from-wrong-store.md)
- [Lease groups were stored in the wrong store](lease-groups-stored-in-wrong-store.md)
- [The leader denied a stream that was live](live-stream-denied.md)
- [A lost relay's load stayed reserved for twice the documented time](lost-relay-reserves-capacity-twice.md)
- [The MediaMTX example took unblurred video unencrypted](mediamtx-example-is-unencrypted.md)
- [An override's removal ignored a condition that it did not understand](misspelled-condition-removes-override.md)
- [A mistyped guest ID was reported as revoked](mistyped-guest-is-reported-as-revoked.md)
- [A moved controller leads without relays](moved-controller-leads-without-relays.md)
- [Offline publishers blanked the other streams of a `Subscriber`](offline-publishers-blank-other-subscriptions.md)
- [One certificate was both witnesses](one-certificate-is-both-witnesses.md)
- [One stream's viewers reserved all egress](one-stream-reserves-all-egress.md)
- [One worker's load report shed every stream](one-worker-report-sheds-streams.md)
- [Three open limits of subscriptions](open-limits-of-subscriptions.md)
- [A repeated `override_id` set a removed override again](override-id-forgotten.md)
- [A `force-black` with a used `override_id` had no effect](override-id-of-other-creator.md)
- [`admin overrides` contradicted acknowledged changes](override-list-is-stale.md)
- [`witness` sends each frame's own canary at every rate](own-canary-at-every-rate.md)
- [A node listened on loopback under its own name](own-name-on-loopback.md)
- [The page forced another creator, or hid that it had failed](page-forces-another-creator.md)
- [The status page misreported outages](page-misreports-outages.md)
- [The status page resolves outcomes from the list of overrides](page-outcomes.md)
- [The page's Undo removed somebody else's `force-black`](page-undo-removes-later-force-black.md)
- [A partitioned relay kept its streams for half a second](partitioned-relay-redirects-late.md)
- [The MediaMTX example disconnected a phone without IDR frames](pilot-needs-idr-frames.md)
- [A retry without `expected_version` applied twice](plain-retry-applies-twice.md)
- [A plugin that looks across tiles can pass conformance](plugin-looks-across-tiles.md)
- [`publish` stopped silently after a change of PID](publish-hangs-after-pid-change.md)
- [The Python client accepted a revoked relay](python-client-accepts-revoked-relay.md)
- [Python tried one address, and needed 9 s after a change of network](python-connects-slowly.md)
- [A timeout around Python's `finish()` passed for success](python-finish-cancellation.md)
- [An idle Python publisher with `timeout=1` failed on a healthy relay](python-short-timeout-fails-idle-publisher.md)
- [An unconditional Python face write raised a conflict](python-unconditional-write-conflicts.md)
- [A quiet relay recovered late from a fault on every worker](quiet-relay-recovers-late.md)
- [A raised quorum admitted too many streams, and shed too late](raised-quorum-admits-and-sheds-late.md)
- [Rare errors blanked frames and quarantined workers](rare-errors-shrink-pool.md)
- [Raw H.264 plays at the wrong speed](raw-h264-has-wrong-speed.md)
- [A reader stopped the syncs of the change record](reader-stops-record-syncs.md)
- [`restore` accepted a change record that had lost a row](record-with-missing-row.md)
- [Refused registry messages exhausted a controller's memory](refused-registry-messages.md)
- [Refused watches used up a shared token's quota](refused-watches-exhaust-token-quota.md)
- [A relay that was added during the upgrade from 0.3.0 got no group lease](relay-added-during-upgrade.md)
- [A relay's limit misread its workers' utilization](relay-limit-ignores-domains.md)
- [A relay's limit never rose with slow workers](relay-limit-never-recovers.md)
- [Renaming a failure domain blanked a `witness` cluster](renamed-failure-domain-blanks-streams.md)
- [A stream kept a lost standby after an election](renewed-generation-cancels-standby-replacement.md)
- [The replacement of a cut-off controller acknowledged too early](replaced-controller.md)
- [A replaced stream went live again](replaced-stream-resumes.md)
- [A replaced stream stayed live on a relay that was cut off from the leader](replaced-stream-stays-live.md)
- [A replaced token secret stayed valid](replaced-token-secret-stays-valid.md)
- [A restarted leader denied an end that the store held](restarted-leader-denies-stored-end.md)
- [A restore missed writes that were acknowledged on read-only disks](restore-after-read-only-disks.md)
- [`restore` counted the records of replaced controllers](restore-counts-replaced-controllers.md)
- [`restore` dropped a direct `force-black`](restore-drops-direct-override.md)
- [`restore` did not say that it could not write its markers](restore-hides-unwritten-marker.md)
- [`restore` ignored its own host's record with the packaged configuration](restore-ignores-packaged-record.md)
- [A restore without records issued lower stream IDs](restore-marker-omits-term.md)
- [`restore` without `--input` lost every face of an emptied store](restore-without-input-loses-faces.md)
- [A leader that resumed from a pause shed healthy streams](resumed-leader-sheds-healthy-streams.md)
- [A controller that missed a replacement of the relays confirmed nothing for 180 s](returned-controller-confirms-nothing.md)
- [Returned store disks were overwritten](returned-store-disks-are-overwritten.md)
- [`keys revoke` replaced a symbolic link](revocation-replaces-symbolic-link.md)
- [A revocation skipped the certificate of an earlier CA](revocation-skips-earlier-authority.md)
- [A rollback of the store past an election reused stream IDs](rollback-reuses-stream-ids.md)
- [A lagging controller served a rolled-back store, and a write cleared the alarm](rollback-unnoticed-by-lagging-controller.md)
- [A rolling reboot of relay hosts blanks frames for viewers (open)](rolling-reboot-blanks-viewers.md)
- [`strangers` showed rotated faces, and faces behind the creator](rotated-faces-exposed.md)
- [A rotation was lost with a dropped frame](rotation-lost-with-dropped-frame.md)
- [A graceful scale-in left the cluster `degraded` for a day](scale-in-is-healthy.md)
- [A second restore from one backup revived a deleted face](second-restore-revives-face.md)
- [One subscription's gap ended every subscription of its connection](sequence-jump-ends-other-subscriptions.md)
- [Relays kept the metric series of removed workers](series-of-removed-workers.md)
- [A shared certificate split a failure domain](shared-certificate-splits-failure-domain.md)
- [Stalls that all relays share move some streams](shared-stalls-move-streams.md)
- [Shed streams stayed black for a whole controller outage](shed-streams-stay-black-without-leader.md)
- [A stall of under 4 s blanked frames](short-stall-drops-frames.md)
- [A silent SRT sender passes for a normal end](silent-srt-peer-succeeds.md)
- [Two workers that skipped faces exposed strangers](skipping-workers-expose-strangers.md)
- [On a slow uplink, visible frames were up to 33 s late](slow-uplink-delay-unbounded.md)
- [A zone's only relay with a slow path to the workers](slow-zone-relay.md)
- [A snapshot undid a member's erasure](snapshot-undoes-erasure.md)
- [An SRT output loses its last frames](srt-output-loses-last-frames.md)
- [Delayed reports admit streams to a pool without workers](stale-reports-admit-streams.md)
- [A stop token went to a member whose etcd had just stalled](stop-token-on-stalled-member.md)
- [A store member waited for its own learner](store-member-waits-for-own-learner.md)
- [The order of store recoveries depended on the wall clock](store-recovery-depends-on-wall-clock.md)
- [A restart of one member stopped the store while another was down](store-stops-after-restart.md)
- [Two voters served nothing until the third member joined](store-with-two-voters-never-serves.md)
- [A stranger inside the creator's ellipse was not held](stranger-in-ellipse-is-not-held.md)
- [A stream's end was confirmed from the wrong store](stream-end-stored-during-alarm.md)
- [A live stream expired as a partition healed](stream-expires-as-partition-heals.md)
- [`subscribe --wait` exited on a stream that had ended during an outage](stream-located-before-its-end-is-reported.md)
- [The token of a replaced stream located the creator's later streams](stream-token-locates-later-streams.md)
- [`subscribe` ignored signals while its output blocked](subscribe-ignores-signals.md)
- [A surge was admitted up to 35% above the limit](surge-over-admission.md)
- [A relay aborted if it could not start a thread](thread-limit-aborts-relay.md)
- [A loss after an outage or after the first frame was not obscured](timestamp-gap-not-obscured.md)
- [Two regressions in the threshold for timestamp gaps](timestamp-gap-threshold.md)
- [A valid token was refused because of its `typ`](token-type-refused.md)
- [`subscribe` wrote a log line between the frames](token-warning-corrupts-output.md)
- [A truncated chunked download passed for a complete one](truncated-chunked-response.md)
- [A truncated MP4 or Matroska file passes for a complete one](truncated-file-succeeds.md)
- [Two close drains blanked a few frames](two-drains-blank-frames.md)
- [`force-black --undo` succeeded, and the creator stayed black](undo-misses-direct-override.md)
- [`--undo` removed an override and printed "was not set"](undo-reports-was-not-set.md)
- [Workers of unequal size left admitted streams partly black](unequal-slot-counts.md)
- [Workers of two speeds: admitted, then shed](unequal-workers-over-admission.md)
- [Uneven service times prevent hedges](uneven-service-time-prevents-hedges.md)
- [Uneven timestamps hid a lost key frame](uneven-timestamps-hide-lost-key-frame.md)
- [Subscribers of admitted streams got `UNKNOWN_STREAM`, and frames were missing](unopened-grant-ends-without-notice.md)
- [A damaged face record was reported as a silent store](unreadable-face-record.md)
- [A replacement during a store outage was known only to the leader](unstored-replacement.md)
- [Relays that a publisher could not reach, or reached slowly, were never replaced](unusable-client-path.md)
- [`up` failed if a relay was drained](up-fails-with-drained-relay.md)
- [Streams without publishers keep live streams shed](vanished-publishers-count-as-load.md)
- [A file whose frame rate rose lost pictures](variable-rate-file-loses-pictures.md)
- [One stream's viewers locked publishers out](viewers-evict-publishers.md)
- [A waiting `subscribe` failed after an abandoned grant](waiting-subscriber-fails-on-unopened-grant.md)
- [A waiting `subscribe` missed the first frames, or a short stream](waiting-subscriber-misses-frames.md)
- [`witness` leaked at the onset of a fault on some workers](witness-onset-leak.md)
- [A transform upgrade blanked whole `witness` streams](witness-upgrade-blanks-streams.md)
- [Workers did not notice that the controllers had rebooted](workers-miss-rebooted-controllers.md)
- [A wrong canary did not stop the other relays](wrong-canary-does-not-reach-relay.md)
