# `audit` learns a relay's disk from its lease requests

**Problem.** `audit` counts one log for each relay name. A controller noticed a second disk under that name only from two seal requests, so it missed a relay that never reached its HTTP port
([audit-confuses-relay-without-log.md](bugs/audit-confuses-relay-without-log.md)). Reading the code showed a second gap: it dated the end of a relay's leases from the last seal request, which may be much older.

**Design.** No relay shows a face without lease requests, so their endpoint now has the disk's ID. For each name a controller keeps *holders*: a disk, and the time from its first request until its last lease has ended or it has stopped.
A period in which holders with different disks overlap is not confirmed. That replaces the comparison of successive seal requests, and the empty requests of relays without a log.

| Alternative | Why not |
| --- | --- |
| The lease identity alone | Each event loop has its own, so a second loop looks like a second relay |
| Seal requests that list their relay's lease identities | A lease can arrive first, which would record an overlap for an ordinary restart |
| Dropping a holder when it ends | A relay that was cut off since its start can report later, with a log that covers that time |

**Cost.** Earlier releases report no disk in a lease request, so they overlap with their own log. An upgrade in place keeps the lease identity and attributes those leases afterwards. Until then, or for good if the relay is replaced, its time under upgraded controllers is not confirmed.

**Tests.** `audit_confuses_relays_of_one_name.py --earlier=without_http`, which exits with 1 on 02fe6bb, and `tests/unit/audit/relay_history_test.cpp`.

## The verdict

`audit` said "no leak", which it cannot know: a missed face and a false match are both verified frames. It now says "every frame was verified or black". A picture's record has the region that was shown, the person, the
relay's own distance, and whether the scene was shown. The covers are not listed one by one: with held ones a frame can have thousands.
