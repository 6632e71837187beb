# The file failure gauges stayed 0 on a frozen disk

- **Found by** an independent model test of open leads.
- **Symptom.** `audit_file_failed`, `change_record_file_failed` and `state_file_failing` were 0 while the file system was frozen.
- **Cause.** Only a write that returned an error set them, and these writes never returned.
- **Fix.** Each gauge is also 1 while a write has taken over 3 s. An event loop that does no disk I/O checks that.
- **Rejected, on paper.** A periodic probe of the state file: it would rewrite each relay's identity forever, and the audit log, which is written
  every 2 s, already shows the same disk. So `state_file_failing` rises only once there is something to write.
- **Cost.** One timer in each relay process.
- **Test.** The regression case `frozen_disk_sets_no_gauge`.
