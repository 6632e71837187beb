# A reader stopped the syncs of the change record

**Found** by an independent model test of leads from earlier tests. With a read transaction open, there were 0 syncs in 6 s.

**Cause.** The sync was a passive checkpoint, which a reader prevents.

**Fix.** It syncs the write-ahead log, as the audit log does.

**Cost.** Nothing.

**Test.** The case `reader_stops_change_record_syncs`.
