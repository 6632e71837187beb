# A transform upgrade blanked whole `witness` streams

- **Found by** an independent model test of the frame path: 2 of 200 streams were wholly black, with two domains that each had 6 old and 6 new workers.
- **Cause.** A creator's six workers were spread over domains but not versions, so they could be three old ones in one domain and three new ones in the other.
- **Fix.** If the six have no two workers of one version in different domains, the best such pair replaces the last of them. The same search
  tells whether the [relay can serve](../stream-readiness.md) at all, so a stream can form a quorum whenever its relay can.
- **Rejected, without building it.** Ranking within one version would move every face when the majority version changes.
- **Cost.** Such a stream has only that pair, and no worker for a hedge, until the upgrade proceeds.
- **Test.** `tests/regressions/workers/witness_upgrade_blanks_streams.py`.
