# A killed `backup` blocked every later one in a container

**Found** by an independent model test of leads from earlier tests. Each later backup failed with "File exists".

**Cause.** The partial file was named after the process ID.

**Fix.** The name is random. The file is locked while it is written, and the next backup removes unlocked ones, which would otherwise keep
deleted faces.

**Cost.** Nothing.

**Test.** The case `killed_backup_blocks_later_backups`.
