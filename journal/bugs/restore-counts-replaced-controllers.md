# `restore` counted the records of replaced controllers

**Found** by an independent model test of the operator's tools. Two hosts were replaced, and the alarm named the missing revision. `restore`
exited with 0 and revived the face.

**Cause.** Only relays knew that revision, and a new record that had merely read the rolled-back head counted toward the majority.

**Fix.** Controllers record the positions that the store lacks. A record that has not advanced since its creation does not count in a
repair, nor after an alarm. The shared rule is in [store-histories.md](../store-histories.md).

**Cost.** If a majority of controllers got new disks and no write followed, such a restore needs `--accept-incomplete-record`.

**Test.** `RestoreTest.RecordThatBeganAtTheRolledBackRevisionDoesNotCount`, and the case `restore_counts_replaced_controllers`.
