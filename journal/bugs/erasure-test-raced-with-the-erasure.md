# The erasure test raced with the erasure

`test_deleted_face_is_erased_from_every_file` failed once in `make test` on an idle machine: it found the deleted face only in `.wal` files.

## Cause

It restarted the members with `--erasure-period 1`, waited until all three were ready, and only then looked for the files that held the face. The second
member starts its erasure as soon as it votes, and a compaction applies to all members. A slow third join, of which [store-recovery.md](../store-recovery.md) has
examples of 6 s, was enough to empty the databases first. The search could also fail on a file that etcd had just deleted.

## Fix

The test opens each member's log and database before the restart, while no erasure is due, and adds whatever it finds afterwards. That is stricter:
it needs both kinds of file on every member instead of on any, it covers the replicas that the rejoins replace, and an empty file no longer passes for an overwritten one.
