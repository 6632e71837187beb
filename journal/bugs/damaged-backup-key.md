# One flipped bit in a backup dropped every override

**Found** by an independent model test of leads from earlier tests. `restore` exited with 0, and a forced creator was visible in 30 of 30
frames.

**Cause.** Only values under known keys were authenticated, and SQLite has no checksums.

**Fix.** Format 2 has a checksum of all keys and values. Unknown keys are refused, which protects format 1 too.

**Cost.** Earlier releases refuse format 2.

**Test.** `RestoreTest.DamagedEntryOfABackupIsRefusedInBothFormats`, and the case `damaged_backup_key_drops_force_black`.
