# A restart of all controllers left a gap in every change record

**Found** by an independent model test of the operator's tools. After restarts under writes, `restore` refused three intact records, and the
forced restore revived 3 of 260 deleted faces.

**Cause.** A batch committed after its controller had exited. Each new process skipped to the head, and then acknowledged the retry.

**Fix.** Before it becomes ready, a controller copies the log from its last recorded write into the record. Only a verified controller trims
the log, a minute after its start, so some record has each batch. Copying in the background was rejected, because a crash would leave a gap
in the middle of the record. The shared rule is in [store-histories.md](../store-histories.md).

**Cost.** Readiness waits for the reading of up to a minute of log.

**Test.** The case `controller_restart_leaves_gap_in_every_record`, and `test_restarted_controller_records_the_writes_that_it_missed`.
