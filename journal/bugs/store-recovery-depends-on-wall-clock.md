# The order of store recoveries depended on the wall clock

Suspected in a review of this journal, and reproduced by an independent model test in 2 of 2 runs.

## Symptom

A recovery with a clock 10 minutes ahead crashed while seeding. The next one lacked the seed's disk, and acknowledged a deletion. When the disk
returned it won, and the deletion was lost. Only one disk was ever bad.

## Cause

A seed wrote its term only to its own disk, so a recovery without that disk could not know it. Unix milliseconds stood in for that knowledge.

## Fix

The seed publishes its term while it still waits, every waiting member stores the highest that it sees, and the seed goes on once a majority
has. All three members take part in each recovery, so one lost disk cannot hide a term. The term is in the name of an empty file, because a member with a full
disk must not block the others. Each term is 2^32 above the highest known one, which leaves room for the failed seed's own elections, plus a random
number below 2^32, which separates recoveries from copies of the same disks.

My first design fixed each member's proposal for its session. That is wrong: a seed can use the term, crash and return with an empty disk while the
others stay in their sessions, and the same term is then selected again.

I also counted a member of the earlier release as having stored the term. An independent model test of the fix lost writes that way, with correct clocks: the stride put a
failed seed 50 days ahead of the next, earlier-release seed (`mixed_release_recovery_loses_writes.py`). While any member is of that release, the term is still the Unix time.
Another such test found the reverse: the disk of a failed earlier-release seed had a higher term than the first recovery after the upgrade, and its return stopped the store (`--late-upgrade`).
The stride is now added to the Unix time if that is higher.

## Cost

Two more polls of 40 ms and a directory sync in each recovery of the whole store.

## Tests

`tests/regressions/store/store_recovery_depends_on_wall_clock.py`, with libfaketime. It now pauses the controllers before the first crash, because an entry
that only the seed had received would make its disk [wait for an operator](returned-store-disks-are-overwritten.md).
`test_disk_of_a_failed_seed_does_not_win_over_later_writes` covers the reservation itself.
