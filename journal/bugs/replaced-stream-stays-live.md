# A replaced stream stayed live on a relay that was cut off from the leader

- **Found by** an independent model test of suspected faults.
- **Symptom.** Both streams of one creator emitted 30 visible frames a second for the whole partition.
- **Cause.** Only the leader sent `ReleaseStream`, while a relay keeps its lease through the followers.
- **Fix.** A relay lists its streams in a `RelayLoad` once a second. Every controller reads the [stored replacements](../stream-ledger.md), and
  answers with a release. A replacement is final, so that release needs no term.
- **Rejected, on paper.** Forwarding the leader's release through the standby or a follower: a new leader does not know the old stream's
  relays. Listing streams only without a leader: a relay that still reaches a deposed leader believes that it has one.
- **Cost.** 16 bytes a second to each controller for each stream of a relay. Earlier releases ignore the list, and refuse the release.
- **What remains.** A relay that reaches no controller, and whose lease its group renews, learns of the replacement only when it reaches
  one. It stops showing frames after `max_outage_ms` at the latest. The expected failure `replaced_stream_stays_live.py --cut=controllers` cuts off
  three of five members. With two, the controllers changed the group and fenced the old one, which ended the stream about 6 s after the cut.
- **Test.** `ReplacedStreamTest.EndsOnRelaysThatAreCutOffFromTheLeader`.
