# `restore` accepted a change record that had lost a row

**Found** by an independent model test of [the row checksums](damaged-change-record.md). One flipped bit in a page header hid a deletion,
and the face was visible in 30 of 30 frames.

**Cause.** A checksum in a row says nothing about a missing or older row.

**Fix.** The record keeps the XOR of the checksums of its rows, in the same transaction. `PRAGMA integrity_check` was rejected, because it
accepts an older copy of a page.

**Cost.** One lookup for each recorded write.

**Test.** `RestoreTest.DamageToAnyTableOfARecordIsDetected`, and the case `record_with_missing_row_revives_deleted_face`.
