# A relay that was added during the upgrade from 0.3.0 got no group lease

**Found** by an independent model test of upgrades. In 12 s without controllers, 133 of 1,202 frames were black.

**Cause.** A relay accepted only grants that repeat its disk ID, and members of 0.3.0 do not know that field.

**Fix.** A grant without the ID counts if it repeats the nanosecond time of one of this process's last eight requests. That also excludes a grant for an earlier relay at the same address. No frame of 1,200 was black.

**Test.** The regression case `relay_added_during_upgrade_has_no_group_lease`, which needs the executable of 0.3.0.
