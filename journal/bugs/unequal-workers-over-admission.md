# Workers of two speeds: admitted, then shed

- **Found by** an independent model test of the frame path.
- **Symptom.** With workers of 10 and 40 ms, the capacity was 1,000 instead of 730, and 3 or 4 streams stayed shed.
- **Cause.** The mean slot time of the results, most of them from the fast workers, was applied to all slots.
- **Fix.** Rule 1 of [capacity-of-each-worker.md](../capacity-of-each-worker.md). Pictures that become more expensive after their admission remain open ([media.md](../media.md)).
- **Tests.** `unequal_workers_over_admission`, `FastWorkerWithMostResultsCountsOnlyForItsSlots`.
