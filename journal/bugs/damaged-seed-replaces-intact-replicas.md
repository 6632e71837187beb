# A damaged seed replaced two intact replicas

Found by an independent model test of the operator's procedures, in 4 of 4 runs. One bit was flipped in one member's database, and the whole store
restarted. No member then had the acknowledged value: a deleted face or a forced creator was visible in 30 of 30 frames, or a face was lost. No alarm
fired.

## Cause

etcd's database has no page checksums. `select_seed` compares only the logs, and the joining members shredded their replicas without comparing them with
the seed's.

## Fix

Before it joins, a member reads its own database file and pages through the leader's keys. Each key that the leader last wrote at a revision that the old
replica had reached must be in that replica, with the same revision and value. Otherwise the member keeps its replica and waits. A damaged seed thus gets no second
voter, and serves nothing. An independent model test of the fix hid a whole key instead (`seed_without_key_replaces_intact_replicas.py`), so the leader must also have
every face record of the replica.

| Option | Result |
| --- | --- |
| `HashKV` among running members | The joiners have copied the damage by then. |
| A vote on digests of the three stopped databases | It could pick the damaged one by itself, but needs a revision that none has compacted, and does not cover a rolling restart. |
| A checksum in each value | Controllers of the earlier release could not read it. |

## Cost

With a million records of 512 bytes, on five busy cores, a rejoin took 17 and 23 s instead of 7, and a restart of all members 45 s instead of 30 (one run of
`test_store_snapshot.py` for each build). A member whose own database is damaged in a live key now waits for an operator, because one comparison cannot say which
side is wrong. The supervisor depends on a second file format of etcd 3.4.

## Running members

I expected a leader whose file changes while it runs to serve the deleted face. It returned a record that could not be decrypted, for as long as it led. `VoterMonitor` now compares
`HashKV` of the three members at one revision. A member that differs twice from both others stops and goes through the join above, so a false alarm costs only a rejoin. In the
regression case, `face get` reported the deletion after 3.8 s. Each member's etcd hashes up to 12 MiB a second on average for this, and [writes wait meanwhile](database-hash-stalls-writes.md).

Until the next comparison, a member that joins with an empty disk still copies the damage. That takes two faulty disks at once; the intact member then keeps its replica and waits for an operator.

## Tests

`tests/regressions/store/damaged_seed_replaces_intact_replicas.py`. Its variant `--running` damages a running leader. `etcd_database_fuzzer` covers the reader.
