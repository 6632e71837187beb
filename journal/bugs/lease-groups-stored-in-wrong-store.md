# Lease groups were stored in the wrong store

**Found** by an independent model test of recovery. Relays joined during an alarm, the real disks were put back, and the controllers
restarted. A deletion was acknowledged while those relays showed the face in 241 of 241 frames.

**Cause.** Running controllers wrote their groups to any store that answered, and only after a change.

**Fix.** Nothing is stored during an alarm, so no relay joins, and the record is written again when it clears. The change record has a copy
for a change of store that raises no alarm ([store-histories.md](../store-histories.md)).

**Cost.** New relays wait for the end of the alarm.

**Test.** The case `lease_groups_stay_in_wrong_store`.
