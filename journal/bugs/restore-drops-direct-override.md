# `restore` dropped a direct `force-black`

**Found** by an independent model test of the operator's tools. After the restore, a relay with an empty disk showed the creator in 60 of 60
frames.

**Cause.** Pending direct overrides and rosters were only in the store, and `restore` wrote empty ones.

**Fix.** Both are in the change record, and `restore` carries them over. The overrides alone would miss one that was set while the
controllers were down too. The shared rule is in [store-histories.md](../store-histories.md).

**Cost.** After a restore, relays with new disks wait for an earlier relay or for `admin forget-relays`, as after any outage.

**Test.** `test_restore_keeps_a_direct_override_that_only_the_controllers_have`, and the case `restore_drops_direct_force_black`.
