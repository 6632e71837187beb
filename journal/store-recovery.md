# Store recovery with empty and old disks

## Problem

Raft assumes that a disk keeps what it has synced. With an empty or old disk, a member votes for a candidate that
lacks writes which that member once acknowledged. For this product the result is a deleted face that comes back.

The control is `test_control_plain_etcd_loses_the_deletion` (etcd 3.4.23, no supervisor): stop C; overwrite the
record with a tombstone, acknowledged by A and B; stop A and B; give B another disk; start B and C.

| Disk of B | Plain etcd, read through consensus | With the supervisor |
| --- | --- | --- |
| Empty | `registered`: the deletion is lost | B and C refuse every request; `deleted` once A starts |
| Old | `registered` | The same |

An empty disk is detectable; an old one is not. So every start of a supervisor has to distrust its disk.

## Options

| Option | Result |
| --- | --- |
| Restart etcd on its data | The control above. |
| Rejoin only if the directory is empty | Covers the first row, not the second. Not built. |
| Always rejoin: remove, add as learner, promote | Safe, because the removal commits without the returning member. Chosen for one member. It needs a quorum of the others, so it cannot restart the whole cluster. |
| After a full stop, wait for all three and start etcd normally | Rejected on paper. B and C can still elect each other before A. And rejoins change member IDs, so the newest log may name a quorum that no longer exists. |
| After a full stop, `--force-new-cluster` on the most recent log | **Lost the last acknowledged write in 5 of 5 runs**; see below. |
| The same, after committing that whole log | No loss. Chosen. |

## What `--force-new-cluster` discards

It drops every entry above the stored commit index. A follower learns that index one message after it stores the
entry, and etcd does not sync an update that changes only the index. So after a crash of all members and the loss of
the leader's disk, both survivors have the acknowledged entry and both would discard it.

`test_last_write_survives_a_crash_of_all_members_and_the_loss_of_the_leaders_disk` is that sequence. With the call to
`commit_log_for_recovery` removed, it failed 5 of 5 times with the old value.

The supervisor therefore appends two records to etcd's write-ahead log: an entry of a new term, and a hard state that
commits it. That is what an election won by this member would have done. It depends on etcd's file format, which is the
main cost of this design; the package refuses etcd 3.5. Reading the log was unavoidable anyway: the status API gives the
commit index and the current term, not the term and index of the last entry, and only from a member that is running.

## Other holes, found by reasoning

- **The seed is a one-member cluster,** and would acknowledge a write from one disk. It starts with only the store
  certificate trusted. Controllers are served by the second member once that votes, and the seed restarts its etcd with
  the normal CA when all three do.
- **Two seeds.** Polling three statuses is not atomic; a member can restart with another disk in between. Members
  publish the session IDs that they observed, and one seeds only when all have published the same list.
- **A joiner that erases its data first** would remove the second copy of a write. It keeps its old replica until it
  votes. The most recent log may then be a learner's, so the appended entry is also a promotion.
- **Two empty disks** leave one log that may be stale. The members wait for an operator. A marker file distinguishes an
  interrupted first bootstrap, which looks the same.
- **Three unmounted disks** form a new cluster. A member whose real disk returns would then join it and erase the real
  data, so a member refuses to join a cluster with another ID than its log.

The first bootstrap uses the same path with an empty seed. It takes 1.2 s, and every test cluster exercises it.

## What went wrong

- Bootstrap first took 3.7 s. Both joiners added themselves as learners in the same millisecond, Raft dropped the second
  change without a reply, and its sender waited for a 2 s timeout. A random delay of up to 150 ms brought it to 1.2 s.
- After the leader was killed, the client failed 11 retries in a row within a few milliseconds, because it kept the dead
  address until its next probe. It now forgets the leader at the first transport error and queues. A write then
  completed 578 ms after SIGKILL of the leader, and 628 and 874 ms after SIGSTOP, with a 500 ms election timeout.
- I expected a rejoin with 1 million records to be limited by the copy. It took 7.0 and 7.1 s, but in
  3 of the 4 joins of that run etcd logged `failed to publish local member` after 6 s, and was ready just after. The
  likely cause: the learner's own announcement arrives inside the snapshot, so it never sees that entry applied, and
  waits for the request timeout. A 2,000-record restart took 8.4 s with a stall of the same length. Not fixed.
- I planned to restrict clients with `--client-cert-allowed-hostname`. As I recall etcd's source, its JSON gateway dials
  the server without verifying it, which that check rejects; I did not try it. A second CA that signs only the
  controller and store certificates needs no such flag.

## Cost

Every restart copies the whole database, even when the disk was current, and the other two members have no spare
meanwhile. If a second member [crashes](bugs/store-stops-after-restart.md) while one is down, the store stops until all three run, where plain etcd would
continue. That is the price of not knowing whether a disk is current. Running streams do not depend on the store.

## Random faults

`test_store_random_faults.py` writes through all members while it kills or pauses one to three of them, up to four times
a round and often in the middle of a recovery, with one empty or old disk a round.

Seeds 11 to 14 with `STORE_FAULT_ROUNDS=50`, on an overloaded machine: 200 rounds, 18,700 acknowledged writes, none
lost, and the store recovered by itself after every round.

SIGKILL loses etcd's buffers but not the page cache, so these runs do not prove recovery from power loss.
`tests/regressions/store/store_survives_power_loss.py` shuts down the ext4 file systems of all three members without a journal flush,
during writes. It does not cover a disk's volatile write cache or torn sectors.

## Should controllers persist their revision?

At first they did not: a rollback needs two old disks or three empty ones, and whatever restores those from a snapshot is
likely to restore the controllers' files too. The [change record](backup.md) that a restore needs now gives it for free.

## Leaving etcd's log format alone

etcd 3.4 is past its end of life, and the two appended records tie recovery to its file format.

| Option | Result |
| --- | --- |
| `etcdctl snapshot restore` from the database file | The file lags the log, so it loses more than `--force-new-cluster` does. Rejected on paper. |
| Acknowledge a write only after a second one, whose append syncs the first one's commit index on a majority | `--force-new-cluster` would then be enough. It adds a second consensus round to every write, whose p99 already has little margin, and the members would still need another way to compare their logs. Not built. |
| Keep the edit, and refuse what is not known | Chosen. |

Debian 12 and conda-forge had nothing newer than 3.4.23, so no other design could have been tested against
the versions that it is meant for. The supervisor checks `etcd --version` at each start of etcd, and the parser rejects an
intact record with an unknown type or field.

That review found a real fault: a segment without readable metadata was reported as an empty log. A directory in another
format would have counted as an empty disk, and the next join would have deleted it.

## TLS 1.2 and CA changes

etcd 3.4.23 has no option for the lowest TLS version. Its cipher list applies only to TLS 1.2, so a list with one suite that
needs an RSA key leaves no TLS 1.2 handshake for an ECDSA certificate.

etcd reads its trusted CAs once. The supervisor derives them from `ca.crt` and restarts etcd in place when they change,
which also closes the connections of a removed CA.
