# A lagging controller served a rolled-back store, and a write cleared the alarm

**Found** by an independent model test of the registry. After a rollback, `face get` failed over to the one controller without an alarm and
returned a deleted face. With one more empty disk, the next write cleared every alarm.

**Cause.** A controller that started into the alarm reported revision 0, and any history of sufficient length satisfied it.

**Fix.** It reports the positions that it misses, positions have a history ID, and a read waits for the positions of a majority. The shared
rule is in [store-histories.md](../store-histories.md).

**Cost.** A restarted controller answers no read until it has heard from a majority. Each store read fetches two more small keys.

**Test.** `RegistryTest.RelayRevealsAnotherHistoryThatHasPassedItsRevision`,
`test_returning_controller_reveals_writes_to_a_rolled_back_store`, and the case `rollback_unnoticed_by_lagging_controller`.
