# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. It describes the code of its time, and the [manual](../README.md#documentation) describes today's.
[bugs/](bugs/README.md) has an entry for each bug.

## Admission, hedging and failover

- [Admission, placement and shedding](admission.md). Its shedding: **superseded** by [one-overload-mechanism.md](one-overload-mechanism.md).
- [Pool capacity from results](capacity-from-results.md). Its use of Little's law: **superseded** by [one-overload-mechanism.md](one-overload-mechanism.md).
- [Admission ignored descriptor limits and CPU quotas](container-limits.md)
- [Moving a stream between relays](failover.md)
- [Gray relays](gray-relays.md). Its fast triggers: **superseded** by [hedging.md](hedging.md).
- [The hedge backoff](hedge-backoff.md)
- [Hedging and shedding under steal time](hedging-under-steal.md)
- [Hedging across relays](hedging.md)
- [One overload mechanism](one-overload-mechanism.md)
- [A relay that lacks CPU time](relay-overload.md). **Superseded** by [one-overload-mechanism.md](one-overload-mechanism.md).
- [Refilling a restarted relay](rolling-restart.md)
- [The scenarios with hedging, one shedder and the stream record](scenarios-after-hedging.md)
- [One cutoff for all relays](shedding-order.md)
- [Clients on slow and distant links](slow-links.md)
- [A publisher connects to its standby in advance](standby-connection.md)
- [A standby keeps its stream until the leader releases it](standby-retention.md)
- [A relay retains the start of a stream until it has a subscriber](start-of-stream-retention.md)
- [A stream moves only to a relay that has said it can serve it](stream-readiness.md)

## Verification and worker health

- [Bursts that the pool has time for](bursts.md)
- [A relay tests itself before its verdict binds](canary-self-test.md)
- [Capacity is the sum of the workers' rates](capacity-of-each-worker.md)
- [Dispatch: what each mechanism gains](dispatch.md)
- [Attempts near the deadline](late-attempts.md)
- [Frames that reach a worker late](late-delivery.md)
- [Quarantine](quarantine.md). **Superseded** by [relay-owned-health.md](relay-owned-health.md).
- [Health belongs to the relays](relay-owned-health.md)
- [Timing workers from a relay that stalls](relay-stalls.md). **Superseded** by [relay-owned-health.md](relay-owned-health.md).
- [Topology: one pool, six workers per creator, shared-nothing relay loops](topology.md). Its single pool: **superseded** by [worker-subsets.md](worker-subsets.md).
- [Verifying every result](verification.md)
- [Witness under correlated faults](witness-quorum.md)
- [The witness verifier and the plugin interface](witness.md)
- [Worker subsets](worker-subsets.md)
- [The worker: threads and reported capacity](worker.md)

## Registry, leases and the store

- [Added controllers acknowledged writes that no relay had applied](added-controllers.md)
- [A creator who changes their face constantly](face-changes.md)
- [Leases that outlive the controllers](lease-groups.md)
- [A horizon for a controller's leases](lease-horizon.md)
- [Overrides under the lease](overrides.md)
- [Details and figures of the registry, the store and backups](registry-and-store-details.md)
- [The face registry protocol](registry-protocol.md)
- [One definition of who counts as a relay](relay-roster.md)
- [Histories of the store](store-histories.md)
- [A stalled, slow or unreachable store leader failed the writes](store-leader-faults.md)
- [Store recovery with empty and old disks](store-recovery.md)
- [Keeping the end of a stream](stream-ends.md). **Superseded** by [stream-record.md](stream-record.md).
- [What a new leader knows of the streams that it does not have](stream-ledger.md). **Superseded** by [stream-record.md](stream-record.md).
- [One record says which stream is live](stream-record.md)
- [Two wrong final answers of the leader](stream-replacement.md). **Superseded** by [stream-record.md](stream-record.md).

## Cells and scale

- [Routing among cells](cell-routing.md)
- [Three old failures of the control plane, tried on one machine](control-plane-on-one-host.md)
- [The cost of a controller](controller-cost.md)
- [The full rate on real hosts](full-rate.md)
- [The benchmark on many hosts](load-on-many-hosts.md)
- [Hedging and the storm on many hosts](many-hosts.md)
- [The kernel's neighbor table is too small for a controller](neighbor-table.md)
- [Admitting a reconnect storm](reconnect-storm.md)
- [Running on many hosts](scale.md)
- [Moving shards between cells](shard-moves.md)
- [Ten times the target](ten-times.md)
- [Where the time goes at evening peak](time-budget.md)
- [Worker zones](worker-zones.md)
- [Zones](zones.md)

## Video and the gateway

- [Dissolves between the creator and a stranger](dissolves.md)
- [FFmpeg 7](ffmpeg-7.md)
- [A full gateway, and a relay's pause](gateway-capacity.md)
- [The check at the viewer](gateway-check.md)
- [The cost of a gateway's stream](gateway-cost.md)
- [Who accepts the phones](gateway-ingest.md)
- [The gateway's output follows real time](gateway-output-clock.md)
- [The gateway](gateway.md)
- [Losses come from sequence numbers, not from timestamps or log lines](input-loss.md)
- [Fuzz targets for the codec's parsers](media-fuzzing.md)
- [From a phone to a viewer](media.md). Its path for phones: **superseded** by [gateway.md](gateway.md).
- [Real footage](real-footage.md)
- [SFace replaces dlib's recognition](recognizer.md)
- [Small and dim faces](small-and-dim-faces.md)
- [Soft covers, hair and shoulders](soft-masks.md)
- [YuNet and SFace without oneDNN](video-inference.md)
- [Real pictures](video.md). Its recognition: **superseded** by [recognizer.md](recognizer.md).

## Audit, backup and the backend

- [What `audit` needs to confirm a period](audit-coverage.md)
- [A graceful scale-in lost the audit's answer](audit-handover.md)
- [An audit log for the whole cluster](audit-log.md)
- [`audit` learns a relay's disk from its lease requests](audit-name-holders.md)
- [A backend's API: ending, counting, auditing, enrolling and guests](backend-api.md)
- [Backup and restore](backup.md)
- [Erasing deleted faces](face-erasure.md)
- [Webhooks from an outbox in the store](webhooks.md)

## CPU time

- [mimalloc was tried and removed](allocator.md)
- [Baseline](baseline.md)
- [Shorter batches, and the end of the cheap gains](batch-length.md)
- [Cache misses and wake-ups](cache-misses-and-wake-ups.md)
- [The VAES cipher on Debian 12](cipher-provider.md)
- [The event loop and connections](event-loop.md)
- [Spreading a fan-out over loop iterations](fan-out-slices.md)
- [The frame path at the target's shape](frame-path-at-target-shape.md)
- [The frame path against its floor](frame-path-floor.md). Its floor: **superseded** by [node-record-layer.md](node-record-layer.md).
- [Tuning the frame path](frame-path-tuning.md)
- [The slowest interfaces: `backup` and the Python client](interface-timing.md)
- [A record layer between nodes](node-record-layer.md)
- [Costs besides one relay core](other-costs.md)
- [Patch results](patch-results.md)
- [A sound comparison with HAProxy and nginx](peer-comparison.md)
- [Shared connections for publishers](shared-connections.md)
- [TLS records without SSL_read and SSL_write](tls-records.md). Its verdict: **superseded** by [node-record-layer.md](node-record-layer.md).

## Operations and the rest

- [What the cluster takes a client's word for](client-claims.md)
- [Twenty contradictions among the documents](contradictions.md)
- [Containers, service discovery and adding a worker](deployment.md)
- [What each success, final error and "healthy" rests on](evidence-for-answers.md)
- [One set of limits for every listener](listener-limits.md)
- [One backoff class](one-backoff.md)
- [Installing, upgrading and fuzzing](operations.md)
- [Detailed rules of the clients and the leader](protocol-rules.md)
- [One verdict for the operator](status-page.md)

## Tests and measurements

- [Build time of the complete check](build-time.md)
- [What the fixes after c7dc7ce cost in the scenarios](cost-of-correctness-fixes.md). **Superseded** by [scenarios-after-hedging.md](scenarios-after-hedging.md).
- [Scenario results before hedging](earlier-scenario-results.md)
- [What the field cases found](field-cases.md)
- [Load threads that fall behind](load-threads.md)
- [Which machine can judge a scenario](measurement-machines.md)
- [Independent check of the promises](promise-check.md)
- [The scenarios that missed their limits](scenario-misses.md). **Superseded** by [scenarios-after-hedging.md](scenarios-after-hedging.md).
- [Scenario runs of 0.3.0](scenario-runs.md). **Superseded** by [scenarios-after-hedging.md](scenarios-after-hedging.md).
- [CPU time in the simulator](simulated-cpu.md)
- [The simulator and what it found](simulator.md)
- [Test reliability](test-reliability.md)

## Tests that changed

- [Tests changed with the backend's API](changed-tests-api.md)
- [Tests that changed with hidden losses and the page's Undo](changed-tests-bugs.md)
- [Changed tests: shared connections](changed-tests-cpu.md)
- [Tests that changed with the gateway](changed-tests-gateway.md)
- [Tests that hedging changed](changed-tests-hedging.md)
- [Tests that changed with the handling of lost input](changed-tests-media.md)
- [Tests that the shard moves changed](changed-tests-moves.md)
- [Tests that the single overload mechanism changed](changed-tests-overload.md)
- [Tests changed with the gateway's recognition and covers](changed-tests-picture.md)
- [Changed tests of the promise check](changed-tests-promise-check.md)
- [Tests changed with the recognizer and the audit](changed-tests-recognizer.md)
- [Tests changed with the stream record](changed-tests-record.md)
- [Changed tests: relays under steal time](changed-tests-relays.md)
- [Tests that changed with the fixes of `witness`, the status page and the operations](changed-tests-rest.md)
- [The simulator's recovery check and successors](changed-tests-simulator.md)
- [Tests changed with the reconnect storm](changed-tests-storm.md)
- [Tests that changed with the soft masks and parallel recognition](changed-tests-videocost.md)
- [The fixes of 02fe6bb's bugs, checked again](check-of-fixes.md)
- [Review of tests that changed after a failure](review-of-changed-tests.md)
