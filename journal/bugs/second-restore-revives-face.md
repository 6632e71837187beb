# A second restore from one backup revived a deleted face

**Found** by an independent model test of the operator's tools. The controllers got new disks after a restore. A second restore exited with
0, without the deletion and the override that the first had replayed.

**Cause.** Any gap that ended at a multiple of 2^20 passed for the jump of a restore.

**Fix.** A restore stores its branch point, controllers copy it, and only that interval may be skipped. The shared rule is in
[store-histories.md](../store-histories.md).

**Cost.** A backup from before a restore by an earlier release needs `--accept-incomplete-record`.

**Test.** The case `second_restore_revives_deleted_face`; `test_restore_repeats_deletions_and_overrides_and_reuses_no_identifier` still
restores twice with complete records.
