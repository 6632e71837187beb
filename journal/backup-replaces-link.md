# `backup` replaced a symbolic link instead of its target

**Found** by an independent model test of recovery. It exited with 0, and the file on the backup volume stayed old.

**Cause.** The rename did not resolve the path.

**Fix.** It does, and refuses anything but a regular file. That includes a dangling link, whose volume may not be mounted.

**Cost.** Nothing.

**Test.** `RestoreTest.BackupReplacesTheTargetOfASymbolicLink`.
