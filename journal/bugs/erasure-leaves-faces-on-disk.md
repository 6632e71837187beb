# Deleted faces stayed in free blocks after a reported erasure

Found by an independent model test of the registry, which searched the members' ext4 images: 3 of 3 runs with a restart during an erasure.

## Cause

The supervisor remembered the files that it had to overwrite only by open descriptors. A restart or crash closed them, which freed the blocks of the
database from before the defragmentation. It also tracked nothing while it seeded or joined, and it removed an old replica before it overwrote it.

## Fix

Each of etcd's files gets a hard link in the replica's directory `links`, at every poll of etcd (40 or 100 ms) and in every state. A file whose last name is that link is
overwritten and then removed, so the state is on the disk and each step can be repeated. Old replicas are overwritten file by file before removal, and so is the torn
end of a log that a recovery truncates. etcd's directories are synced first, because a power loss could otherwise bring back an overwritten database.

## Cost

The file system must support hard links. A copy of a data directory that does not preserve them is twice as large. A file that etcd creates and deletes between two polls,
such as the start of a failed snapshot transfer, is still missed.

## Tests

`tests/regressions/store/erasure_leaves_faces_on_disk.py` searches the images. `test_file_that_etcd_deleted_before_a_crash_is_overwritten` is deterministic, and fails on the
earlier release.
