# A starting controller adopted the head of a rolled-back store

**Found** by a seeded model test of recovery sequences. After the current disks were put back, a deleted face was visible in up to 246 of
300 frames while the controllers replayed the log. The replay also damaged their change records, and with a trimmed log the alarm stayed.

**Cause.** The first read began before the recorded revision was known, so the controller became ready at the wrong head and raised the
alarm only afterwards.

**Fix.** The recorded positions are a condition of the first read ([store-histories.md](../store-histories.md)). A controller that has adopted
a wrong head anyway, because its disk is new, keeps the alarm until it has caught up. A record never replaces a row or range by a lesser
one.

**Cost.** Nothing.

**Test.** The case `controller_adopts_rolled_back_head`, `RegistryTest.AlarmLastsUntilTheRepairedStoreIsReplayed` and
`RestoreTest.WriteThatIsRecordedAgainReplacesNothingNewer`.
