# One damaged change record raised the alarm on every controller

**Found** by an independent model test of [store histories](../store-histories.md), which had introduced it. After one flipped bit, no write or
backup succeeded, also with a new disk for that controller.

**Cause.** The revisions and history IDs of a record had no checksum, and the other controllers now learn and keep them.

**Fix.** One checksum covers the progress, the ranges and the histories, so such a record is renamed at the start. Not keeping the positions
of peers was rejected, because `restore` needs them.

**Cost.** One more row is written with each batch. Damage from before the upgrade of a record is not detected; `restore
--accept-incomplete-record` then ends the alarm.

**Test.** `RestoreTest.DamageToAnyTableOfARecordIsDetected`, and the case `damaged_record_revision_blocks_cluster`.
