# A repeated import revived a replaced face after a restore

**Found** by an independent model test of leads from earlier tests. Two creators had replaced their imported faces after the backup. The
repeated import made those visible in 30 of 30 frames.

**Cause.** `restore` wrote no tombstone for any lost creator whom the backup lacked.

**Fix.** The record says whether the last write was an import, and only then is the tombstone omitted. Always writing it was rejected,
because a lost bulk import could not be repeated.

**Cost.** Imports that an earlier release recorded get a tombstone.

**Test.** The case `import_after_restore_revives_older_face`.
