# The simulator's recovery check and successors

The check required every stream to be visible 5 s after the faults. A stream that replaces another must wait until no relay can show that one, which takes
a lease after a restart of the controllers or the loss of a relay. Each seed draws a lease of 1 to 6 s, so some seeds demanded what [the stream record](stream-record.md) forbids.

I first took these failures for a slow confirmation, and planned a second way to confirm a successor, directly with the lease holders. The seeds' leases showed that none is slow:

| Seed | Lease, s | Visible after, s |
| --- | --- | --- |
| 144 | 5.3 | 5.2 |
| 454 | 5.2 | 5.1 |
| 585 | 5.2 | 5.0 |
| 481 | 5.9 | 5.7 |
| 291 | 1.3 | 6.7. Four of five relays had lost their disks. That wait was already exempt, but only if it lasted until the end of the check. |

| Stream | Before | Now |
| --- | --- | --- |
| Any that does not await its record | 5 s | 5 s |
| A successor, with a lease of up to 4 s, the default | 5 s | 5 s |
| A successor, with a longer lease | 5 s | **1 s after its wait**, which may last one lease |
| A successor during a mandatory wait for lost relays | None if that wait outlasts the check, otherwise 5 s | None, or **1 s after its wait**, which may last one lease more |

`RandomizedRun::check_visibility` is weaker in the last two rows. All five seeds pass with it.

## The sweep that followed

Of about 1,200 seeds from 105, seven failed, before the later changes to shedding.

| Seeds | Failure | Outcome |
| --- | --- | --- |
| 472 | Late frames in a drain to a new standby | [Fixed](bugs/drain-to-a-new-standby.md); the seed was not repeated |
| 998, 1187 | Without a leader, one relay stays shed after the others have recovered. It divides the pool's utilization by its own kept share, and the next stream never fits. | Not repeated since |
| 1032, 1244 | With `witness`, a worker outside the largest failure domain leaves | A known issue |
| 702 | Six shed frames while relays are replaced | Not traced |
| 1284 | Visible after 6.8 s, with a lease of 5.9 s | Not traced |
