# `restore` ignored its own host's record with the packaged configuration

**Found** by an independent model test of the operator's tools. It refused a complete majority, and suggested `--accept-incomplete-record`.

**Cause.** Only the services have `STATE_DIRECTORY`.

**Fix.** The packaged file sets `state_directory`, which also serves `backup` and `admin force-black`. A refusal lists the records that were
found.

**Cost.** An installation that keeps its edited file must add the line.

**Test.** The case `restore_ignores_local_record_of_packaged_controller`.
