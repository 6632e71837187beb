# `backup` of an emptied store replaced the only good backup

**Found** by an independent model test of the operator's tools. After all store disks were lost, a scheduled `backup` exited with 0, and the
restore had 0 of 20 faces.

**Cause.** `backup` compared the store with nothing.

**Fix.** It refuses while a controller has the alarm, and if the copy lacks the position of a controller, of a local marker or of the file
that it would replace. A restore supersedes older positions, so it also refuses if that restore started from less than the file has;
otherwise a repair of the empty store would have had the same effect. Refusing every empty store was rejected, because a new cluster has
one. The shared rule is in [store-histories.md](../store-histories.md).

The first version compared the file with the copy, so the slower of two overlapping backups reported a rollback (2 of 80 in a further model
test). It now compares the file with the store, keeps a newer file and succeeds (`SlowerOfTwoBackupsSucceedsAndKeepsTheNewerFile`).

**Cost.** One request to each controller, up to 2 s for one that does not answer. An output file of another cluster must be moved away
first.

**Test.** `RestoreTest.BackupIsNotReplacedByAnEmptyStoreOrAnotherHistory`, `BackupIsReplacedOnlyAfterARestoreThatHadItsContent`, and the
case `backup_of_empty_store_replaces_good_backup`.
