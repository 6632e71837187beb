# A restore without records lowered the face versions

**Found** by an independent model review of [the histories](../store-histories.md). Every disk was lost twice, and the first `restore` had a clock that was ahead. Versions after the second were lower.

**Cause.** With `--accept-incomplete-record`, the wall clock was the only source of the new revision and term.

**Fix.** The backup is the one thing that both restores have, so each leaves a revision marker beside it. A restore without complete records whose clock is behind that marker continues one day after it.
An independent model test of that fix restored two backups of one directory in turn, and the versions fell again, because each read only its own marker. A restore now reads every marker in the directory.
If the backup is read-only or is copied without the marker, no copy of the earlier versions exists anywhere, and no program can exceed them for certain.

**Cost.** One empty file beside each restored backup, or a warning if it cannot be created.

**Test.** The regression cases `incomplete_restore_reuses_versions` and `restore_of_other_backup_reuses_versions`.
