# A registry alarm outlasted its repair

**Found** by an independent model test of leads from earlier tests. A controller that was paused during the repair kept its alarm until a
restart.

**Cause.** Only the log could prove that the store had its writes again, and the log was trimmed.

**Fix.** The history key proves it. If the last write is from an earlier release, the alarm asks for the restart. The shared rule is in
[store-histories.md](../store-histories.md).

**Cost.** Nothing.

**Test.** The case `alarm_never_clears_after_log_trim`.
