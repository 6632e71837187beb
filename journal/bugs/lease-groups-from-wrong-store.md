# Lease groups were loaded from the wrong store

**Found** by an independent model test of the operator's tools. Controllers started on an empty store, and the real disks were put back. A
deletion was then acknowledged while a cut-off relay showed the face in 303 of 303 frames. Without a partition, the groups renewed nothing,
and the next controller outage blanked 748 of 1,081 frames.

**Cause.** The groups, the start count and the lease duration were read once, from whatever store answered first, and later written over the
real ones.

**Fix.** They are read and written only while the store is verified, and read again when an alarm clears. A controller with a new disk can
still take an empty store for the first one, so a record that is neither its own nor an ancestor is merged and fenced as after a restart.
The copy in the change record covers a rollback past no face write, which raises no alarm. Waiting for a majority of peers before the load
was rejected: it does not help if all three disks are new. The shared rule is in [store-histories.md](../store-histories.md).

**Cost.** One more store round trip at a start. A relay that stops during an alarm counts as crashed.

**Test.** `RegistryTest.ControllersThatLoadedAnEmptyStoreFenceTheLeasesOfTheRealOne`,
`test_lease_groups_outlast_an_emptied_store_without_faces`, and the cases `alarm_recovery_forgets_earlier_leases` and
`alarm_recovery_disables_lease_groups`.
