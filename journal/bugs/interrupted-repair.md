# An interrupted repair lost `lost_creator_ids`

**Found** by an independent model test of leads from earlier tests. After SIGINT during the last write, the repetition was refused, and
printed an empty list when forced.

**Cause.** The revision that the repair had started from was gone with the old head.

**Fix.** It is part of the branch point. Until a controller has used the new head, a restore starts from it again, with or without
`--input`. Storing the list was rejected: a million IDs exceed one transaction. The shared rule is in
[store-histories.md](../store-histories.md).

**Cost.** Nothing.

**Test.** `RestoreTest.RepetitionAfterTheLastWriteListsTheSameLostCreators`, and the case `interrupted_repair_omits_lost_creators`.
