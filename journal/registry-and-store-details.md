# Details and figures of the registry, the store and backups

The manual states the outcomes. These are the mechanisms and the runs behind them.

## Registry: batches and caches

Each write, also that of a stream record, gets the next *revision* of one ordered log; that revision is the face's version. A controller
commits a batch of writes in one store transaction, conditional on the head of the log, and sends the batch to
the other controllers. They forward their writes to the controller that committed last, and commit them
themselves after 150 ms. No leader is involved. Controllers load faces on demand, from the store or from each
other, and keep those that relays use plus 64 MiB of others. Admission waits until the face is in memory.

A write is acknowledged once it is committed, and every relay that uses the face has applied it or has lost its
lease. A controller holds at most 16,384 waiting requests, and 64 writes and 64 reads for one creator; further ones
get 503. Overrides go first and are exempt from that total, and admissions have 4,096 more.

## Registry: histories

Each controller process and each restore writes under a random *history* ID, and the store keeps the last revision of every history. A *position* is a
revision and its history. The store *contains* a position if that history reaches the revision there, or a later restore has superseded it.

Controllers compare the store once a second with their own position, the one in their change record, and those that other controllers and relays
report. If it lacks one, they raise the alarm: `registry.alarm` in `/v1/status` and the gauge `privacy_relay_registry_alarm`. The alarm clears when the store has
the missing writes again, or after a restore. Other writes with the same revision numbers do not clear it.

Before the first comparison and during an alarm, a controller loads and stores no face, lease duration, lease group or roster. After a restart, a read waits for the positions of a
majority of controllers, and a write for a majority that is past its wait for earlier leases. A confirmation names its sender's newest batch, and does not count if the
receiver has another batch at that revision.

## Registry: figures of release 0.2.0

`privacy-relay bench scenarios/extra/registry_million.toml` imports one million faces of 512 bytes, then sends 300
Zipf-distributed writes/s while 200 streams run. The target is a `p99_write_ms` below 50. **It has little margin, and is
missed on a busy or small host.** These are runs of release 0.2.0 on virtual machines with AMD EPYC Zen 5, each with 6,000 acknowledged writes and no lost write, stale frame or blank:

| Cores for the whole cluster | p99 acknowledgment, ms | Steal, core-seconds |
| --- | --- | --- |
| 32 | 37 / 41 / 46 | 5 / 1 / 3 |
| 32, on a busy host | 51 / 67 / 76 | 34 / 124 / 189 |
| 8 | 69 / 59 / 76 | 1 / 28 / 29 |

`bench/measure_registry.py` times the bulk operations, which are linear in the number of faces. For 200,000 faces on four busy cores, the import took 12 to 13 s, `backup` 3 s,
`restore` 6 to 7 s, and a start of every node 9 to 11 s.

## Store: etcd versions

The supervisor runs the first `etcd` in `PATH`. The store's tests pass with 3.4.23 (Debian 12) and 3.4.16 (conda-forge).
**No later minor version has been tested, and the supervisor refuses one,** although etcd 3.4 is past its end of life. A
restart of the whole store reads etcd's write-ahead log and appends two records to it, because etcd's own recovery
discards acknowledged writes. A log with a record type or field that 3.4 does not write is refused and left unchanged.

## Store: disks that return

A recovery continues the most recent log that is present, so it leaves out what only an absent disk has. Each replica lists the
positions at which recoveries continued its log, in the file `recoveries`. No member erases a replica whose log goes beyond such a position,
because those entries may be acknowledged writes. It cannot tell them from the unacknowledged last entries of a leader that crashed.
Recoveries by earlier releases are not listed.

Each recovery uses a higher Raft term than all earlier ones, failed ones included: a majority of the members stores the term before it is
used. The wall clock orders them only while a member runs an earlier release.

## Store: damaged disks

etcd's database has no checksums. Before a member replaces its replica, it compares it with the leader's database, in every key that has not been
written since. If they differ, it keeps the replica and waits for an operator.

While all three vote, they also compare hashes of their databases: the period is 1 s for each 4 MiB, between 3 s and 10 minutes.
Writes wait while the leader hashes: about 1 s every 56 s for a million faces with 16-byte references (223 MiB).
A member that differs from both others stops serving and rejoins in the same way. Until then, a damaged record on the leader cannot be read or written, and a
member that joins with an empty disk copies it.

## Store: slow members

| Fault | What happens |
| --- | --- |
| The leader's syncs take over 50 ms, and four times as long as another member's | It hands the leadership to that member after about 4 s, and logs both durations. |
| A member applies no writes for 3 s while others do | It is not ready, and `status` names it. If it led, writes pause for an election. |
| A controller cannot reach the leader | It sends its requests through a follower after about 3 s. |

## Store: status fields

`GET /v1/status` on a member's `http_address` needs no token. `/readyz` succeeds while the member votes, knows
a leader and applies writes. `privacy-relay status` shows the `detail` of a member that does not serve.

| Field | Meaning |
| --- | --- |
| `state` | `waiting` (etcd is stopped), `seeding` (restarting the cluster from its log), `joining` or `voting` |
| `is_leader`, `has_leader` | The member leads; it knows a leader |
| `detail` | Why it waits, or why its last attempt failed, with etcd's own message |
| `erasure_time`, `is_erasing` | The Unix time up to which deletions are erased here; an erasure is running |
| `history`, `reserved_term` | The replica's recoveries; while waiting, the highest term that a recovery may have used |
| `log` | While waiting: the cluster ID, and the term and index of its last entry |

## Store: erasure

**A deleted or replaced face is gone from every voting member's disk within 75 minutes,** also for someone who has the
cluster's keys. Controllers keep their log for up to a minute. Then, once in each `--erasure-period` (3,600 s), each member
in turn:

1. compacts etcd's history, hands over leadership and defragments its database into a new file;
2. appends 64 MB of padding, so that etcd starts a new log segment and deletes the older ones;
3. overwrites the deleted files with zeros. It does the same to a replica that a rejoin replaces.

The replica's directory `links` has a hard link to each of etcd's files, so a file that etcd deletes is still overwritten after a crash.
An erasure waits for enough disk space. A member that falls behind and receives the leader's database erases again at once. A change of leader delays writes for a moment. The alert `StoreErasureOverdue` reports a member that is late.

| Not covered | Why, and what to do |
| --- | --- |
| A member that is stopped, or a store without a quorum or without a running controller | Erasure resumes with them. Destroy the disk of a member that will not return. |
| Backups and snapshots of a disk | Expire them. |
| Blocks that an SSD or a copy-on-write file system has remapped | No program can overwrite them. Encrypt the volume. |

## Store: recovery time

From the start of the processes until every restarted member is ready, with 1,000,000 records of 512 bytes. Measured with
`STORE_RECORD_COUNT=1000000 pytest -s tests/integration/test_store_snapshot.py`, in one run, with all members on five cores of a
busy virtual machine and one disk.

| One member (two restarts) | All members |
| --- | --- |
| 17 s, 23 s | 45 s |

A member that receives a snapshot sometimes waits 6 s for a timeout inside etcd before it serves.

## Backup: files

| File | Content |
| --- | --- |
| Backup | SQLite: `entries(key, value)` with the store's keys, and `summary(format_version, entry_count, checksum)`. The format is 2; format 1 has no checksum, and is read too. |
| `changes-KEY-N.sqlite` of controller N | The newest version of each creator and whether it is a deletion, the newest overrides, the recorded ranges of revisions and their histories, the highest election term, and a `RecordedState`: the controller's lease groups, pending direct overrides, earlier restores, and what the store lacked during an alarm. It has no face, one row for each creator, and checksums. `KEY` is a fingerprint of the face key. |
| `changes-KEY-N.sqlite-revision-R-H` | Empty. The controller renames it to the highest applied revision `R` and its history `H`, and syncs that, before it confirms a write. A rename needs no free space, so `restore` detects a record that lacks its newest writes. A record that was copied without this file does not count. |

A background thread writes the record as each batch arrives, and syncs it once a second. At its start, a controller adds the batches that it has missed and
that the store's log still has. If the disk is full, the controller still starts and confirms writes, retries up to 200,000 writes from memory, and the alert `ChangeRecordIncomplete` fires. A damaged record is
renamed to `changes-KEY-N.damaged-TIME.sqlite`.

A controller whose disk is read-only or stalled grants leases but confirms no write, and `status` says so. Face writes and overrides fail while that is true of a
majority, except for `force-black` through the relays.
