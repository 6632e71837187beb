# A stalled, slow or unreachable store leader failed the writes

Found by independent model tests of the guards and of the registry.

| Fault of the leader | Before | After |
| --- | --- | --- |
| A frozen file system | Writes paused for 5.2 s; then "healthy", with two leaders | 0.5 to 0.7 s; "degraded", and not ready |
| 450 ms for each sync | 12 to 22 of 45 writes got 503 | 0 of 45 |
| Unreachable for the controllers only | No write in 40 s | A deletion took 3.2 s |

## Cause

Everything judged a member by its own answer to `maintenance/status`, which touches neither the disk nor the other members, and controllers used no member but the leader.

## Fix

Members are compared with each other. A controller polls all of them while a transaction is slow, selects the highest term, and falls back to a follower. `StallDetector` finds a member
that stays at one term and revision while another advances; `status` and the supervisor share it. `VoterMonitor` compares etcd's own sync durations, and moves the leadership.
The supervisor's thread can itself block on the frozen disk, so its published status expires.

| Rejected, on paper | Why |
| --- | --- |
| Hand over whenever writes are slow | On a host that is slow for all three, the leadership would circulate, and each change fails the transactions in flight. |
| A probe file that the supervisor syncs | It adds syncs to etcd's disk, and measures another process. |

## Cost

Each supervisor makes three status calls a second, and the leader's reads etcd's metrics. Through a follower, a transaction takes one more round trip. A slow disk that no longer
leads appears only in its member's log.

## Tests

The regression cases `stalled_store_leader_reported_healthy`, `slow_store_leader_disk_fails_writes` and `store_leader_unreachable_blocks_writes`.
