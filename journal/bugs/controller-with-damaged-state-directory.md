# A controller exited with an unreadable directory, and kept a damaged record

**Found** by an independent model test of the operator's tools. It exited with 1 at its start. With a damaged header byte 18 or 47 it
recorded nothing, for good.

**Cause.** The marker was read outside the error handling, and SQLite reports those two bytes with other codes than corruption.

**Fix.** The marker is opened on demand, and the controller confirms nothing until that works. Both results count as damage, the first only
if the file itself is writable.

**Cost.** Nothing.

**Test.** The cases `controller_exits_with_unreadable_state_directory` and `damaged_record_header_is_not_renamed`.
