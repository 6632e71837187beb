# Returned store disks were overwritten

Found by an independent model test of the operator's tools, in 3 of 3 runs.

## Symptom

Two members started with old disks by mistake, and the registry alarm fired. The operator put the current disks back, as the runbook said.
Within 15 s the missing writes were on no disk.

## Cause

The recovery from the old disks gave their log a new, higher term. The third member kept that log, so it had the "most recent" one at the next
start, and the two returned members joined it and shredded their replicas. Raft's order says which log is later. It says that the later one
contains the other's committed entries only if no disk has gone back in time.

## Fix

A recovery continues a log from a position with a new term, so the history has no entry between the two. The seed appends that pair to the
replica's file `recoveries`, and a joining member copies the list from the leader. A replica whose log ends inside such an interval, or above the
leader's term, is never erased. One such member waits while the other two serve; with two, nobody seeds.

A seed that never had a second voter has entries of its own, but cannot have acknowledged a write. It pins the position at which it began
(`last-write-position`), so that its disk can return without an operator.

| Option | Result |
| --- | --- |
| Compare the lists of two replicas | A member that joined under the earlier release has no list, and would look diverged after its upgrade. Intervals can only miss a case. |
| Use etcd's commit index to excuse uncommitted entries | That index is not synced and lags, so it would excuse the last acknowledged write. |
| Parse the log for client writes, in place of the pinned position | More of etcd's format, and a snapshot does not say where the last write was. |
| Move the replica aside and join | Automatic, but a voting member would keep deleted faces for ever. |
| Let the two returned disks win | The other history may have acknowledged writes too. |

## Cost

A crashed leader's disk with unacknowledged last entries, which is absent at the recovery and returns later, now needs an operator. The
list grows by about 80 bytes for each recovery. Recoveries by earlier releases are not in it.

If a seed crashes in the 40 ms between another member's promotion and its next poll, it stays pinned although it may have acknowledged a write.
The other member has that write too, and is protected.

## Tests

`test_store_histories.py`: the two tests of returned disks fail on the earlier release with "store-0 has erased its replica", and follow the
runbook to its end. `tests/regressions/store/returned_store_disks_are_overwritten.py` does so with controllers and their alarm.
