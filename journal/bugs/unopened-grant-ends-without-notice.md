# Subscribers of admitted streams got `UNKNOWN_STREAM`, and frames were missing

**Found by** an independent model test with [5,000 streams on four saturated cores](../control-plane-on-one-host.md). A run that logged each failed subscription had 12 such streams,
of two kinds. No relay had accepted any of them.

| Streams | Cause | Fix |
| --- | --- | --- |
| 6 without a frame | They were over when their admission arrived, so `finish` [cancelled them](cancelled-publish-replaces-live-stream.md) and told nobody. Their subscribers had the placement, and got no end. | The publisher reports an end with 0 frames to the controllers. That replaces no stream. A subscriber that had located the creator treats it as an unused grant. |
| 6 with all 133 missing frames | Their handshakes took longer than the 10 s of a grant. The leader refuses to resume an unused ticket, so the publishers failed with `UNKNOWN_STREAM`. | Both clients request a new grant, within the 60 s that they wait for a relay. |

**Tried.** Letting the leader resume an expired grant keeps the stream ID. But a resume is accepted above the admission limit, so unused tickets could be hoarded, and
`Placement.StreamThatTimedOutOnANewPairCanResumeAndAnUnusedTicketCannot` failed. Subscribers would also have had to wait 60 s for every abandoned grant.

An independent model test then had such a publisher replace a newer stream that had timed out and could resume. The leader now answers `STREAM_REPLACED` while its ledger has a newer stream
(`UnopenedGrantTest.IsNotReplacedWhileANewerStreamCanResume`).

**Cost.** A cancelled publisher waits for the controllers for up to 8 s. The new grant can be refused, and has a new stream ID: a subscription to the first placement still ends with `UNKNOWN_STREAM`,
so the C++ library calls `on_readmitted`.

**Tests.** `UnopenedGrantTest`, and `test_publisher_whose_grant_has_expired_is_admitted_again` for Python.
