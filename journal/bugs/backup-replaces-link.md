# `backup` replaced a symbolic link instead of its target

**Found** by an independent model test of recovery. It exited with 0, and the file on the backup volume stayed old.

**Cause.** The rename did not resolve the path.

**Fix.** It does, and refuses anything but a regular file. The first version also refused a dangling link, which a
further model test found to break the rotation of backups.

**Cost.** Nothing.

**Test.** `RestoreTest.BackupReplacesTheTargetOfASymbolicLink`.
