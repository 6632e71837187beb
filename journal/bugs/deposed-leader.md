# A deposed leader admitted streams, denied them, and answered as the leader

Independent model tests of partitions, of the operator's tools and of the status page found these:

| Symptom | Fix | Regression case |
| --- | --- | --- |
| In a partition, the old leader gave a later stream the smaller ID, so the creator's earlier device replaced it. | A leader admits only within 1.4 s of the request of its last renewal. | `deposed_leader_admits_older_stream_id` |
| For 1.4 s after an election, the old leader answered `UNKNOWN_STREAM` for its successor's stream. | It denies a stream only within the same time. | `deposed_leader_denies_live_stream` |
| Without a store, the page showed room although nothing was admitted. | The room is 0 after that time. | `page_shows_room_without_store` |
| A leader that was cut off from the store kept its role, with another verdict and stale streams. | It asks the relays and the other controllers for their terms, and steps down. | `deposed_leader_reports_other_verdict` |

- **Cause.** Any follower's ping counted as a confirmation of the term. That follower may be cut off from the store too, or take over a moment later.
- **Rejected, on paper.** Counting only followers that read the store leaves the second window open. Applying the strict rule to every `LocateRequest`
  would stop new subscriptions of running streams in each outage of the store.
- **Cost.** While renewals fail or take over about 0.6 s, admission pauses, also for creators whose face is cached, and a creator without a stream is
  `UNAVAILABLE`. `binding_limit` has the new value `store`.
- **Unit test.** `Election.LeaderWithoutARecentRenewalAdmitsAndDeniesNothingButStillLocates`.

A leader whose relays reach no majority of the controllers [no longer admits](../stream-readiness.md), which the set-up of `deposed_leader_admits_older_stream_id` had relied on. The new leader's relays now still reach the deposed one's follower.
The assertions are unchanged, and the case still fails on c7dc7ce, in 2 of 2 runs.
