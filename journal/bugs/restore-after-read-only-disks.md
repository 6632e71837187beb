# A restore missed writes that were acknowledged on read-only disks

**Found** by an independent model test of suspected faults. `restore` exited with 0, and a deleted face was visible in 62 of 62 frames.
`status` had said healthy.

**Cause.** An acknowledgment did not wait for the revision marker.

**Fix.** A controller confirms only revisions that its synced marker covers, and `status` names a marker or record that cannot be written.
Waiting for the record itself was rejected, because a full disk would then block deletions. A mark for a clean stop was rejected, because
every restore after a crash would be refused. The shared rule is in [store-histories.md](../store-histories.md).

**Cost.** One directory sync before each acknowledgment. Read-only or stalled disks on a majority block writes.

**Test.** The cases `restore_misses_acknowledged_deletion` and `restore_after_power_loss_revives_deleted_face`.
