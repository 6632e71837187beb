# An erasure without free space stopped the store

**Found by** an independent model test. With free space of 0.8 times the database, the hourly defragmentation failed, and etcd 3.4.23 then panics. The
supervisor removed the member in order to rejoin, which needs the same space, and the copy `db.tmp.*` still held what was left. The next member's erasure ended the quorum.

**Fix.** An erasure starts only with 9/8 of the pages in use plus 144 MB free. The file's size would be the wrong measure: a database that is mostly free pages needs
defragmenting most. The copies of interrupted defragmentations are overwritten before each recovery.

The report had a second instance. The padding is replicated, so one member's erasure extends every member's log by up to two segments, and etcd exits if that fails.
So members publish whether they have those 144 MB.

| If one other member lacks that space | Outcome |
| --- | --- |
| Erase anyway | Crashes that member on purpose, and it cannot rejoin. |
| **Postpone** | Chosen. Deleted faces stay on disk for longer, and `StoreDiskLow` and `StoreErasureOverdue` both fire. |

A failed write of the padding used to begin a new round, with another defragmentation and change of leader. Now only that write is repeated, and the member gives up the erasure lock meanwhile.

**Tests.** The regression case `erasure_without_space_stops_store`, and two in `tests/integration/test_store_operations.py`. All three fail on 02fe6bb.

**Left to do.** Another program can take the space between the check and the copy. A member that restarts without room for a second copy still cannot rejoin.

## The runbook's `etcdctl`

`keys revoke` appends a revocation list to `ca.crt`, and `etcdctl` parses every block of that file as a certificate. The runbook now names `store-ca.crt`, which
is in every store's export. Moving the list to a file of its own was rejected: a node that is given only the new `ca.crt` must get the revocation. The default
timeout of 5 s is now 15 minutes, which allows 8 GiB at 10 MB/s. A test runs the runbook's own line after a revocation.
