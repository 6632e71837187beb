# The comparison of databases stalls writes

**Open.** Found by an independent model test of [the comparison](damaged-seed-replaces-intact-replicas.md#running-members). With a million faces (223 MiB) and no fault, writes with a median
of 19 ms took 0.65 to 1.44 s, two or three times every 56 s. Without the comparison, none of 1,004 took over 0.2 s. No write failed, but a larger database may reach the timeout of 3 s.

**Cause.** Each member requested `HashKV` from all three, so the leader hashed three times in a period. That etcd applies no write while it hashes is inferred from the period of the stalls.

**Partial fix.** A member requests the leader's hash last, and stops once a majority has its own hash. Among intact members, only the leader's supervisor then requests it. Every
mismatch is still found. One stall in each period remains: 0.68 and 0.71 s, 56 s apart, in one run of 1,712 writes.

| Option, not built | Why |
| --- | --- |
| No comparison of large databases | Undetected damage can lose a face, which is worse than a delay. |
| Hashes of paginated ranges | The likely fix. etcd 3.4 visits a whole range whatever its limit, so the pages need known end keys, and a compaction can remove the revision during a pass. |

**Test.** `tests/regressions/store/database_hash_stalls_writes.py --face-count=1000000` is an expected failure. It takes about 200 s, and is skipped without that option.
