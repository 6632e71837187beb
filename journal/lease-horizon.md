# A horizon for a controller's leases

**Problem.** In an independent model's fault run, 0 of 126 writes were acknowledged in the 146 s after the last fault, while every `/readyz` was 200. Two
controllers and one relay had restarted with empty disks. [replaced-controller.md](bugs/replaced-controller.md) had accepted that such writes wait for an operator.

**My first reading was wrong.** It looked like a deadlock: each successor keeps the lost relay in its roster until its peers have dropped it. But the wait was
necessary. The two earlier processes are a majority, grant without the store, and may be serving that relay behind a partition. No rule on the successors' side
can tell that from a crash, so the earlier processes have to stop by themselves.

| Option | Why not |
| --- | --- |
| Successors ignore each other's rosters, or share one | Breaks P4: `NoWriteIsAcknowledgedWhileTwoPredecessorsServeARelay` has the partition. |
| A controller stops `max_outage_ms` after it last reached the store | Every stream is black in a long outage of the store. |
| It continues while it hears every other controller | The same, as soon as one controller's host is down too, which often holds a store member. |
| It continues while its lease group answers | Three particular relays of 200 would decide. |
| **It continues while the store or half of its relays confirm it** | Built. Relays already store the replaced process's ID and refuse its grants, so a successor that over half of them know has taken the predecessor's quorum away. |

**Details that safety needs.** `tests/model/horizon.pml` has a failing variant for each. It passes with 10,707 and 33,297 states.

- A proof is dated by the controller's own clock, which the relay echoes from the last grant that it accepted. A paused predecessor reads old requests.
- A proof from the store is a conditional write. A read can come from a member behind the same partition. It is sent only when the relays' proof is a lease old, so a healthy cluster sends none.
- Delegations are cut at the horizon. Otherwise the wait would be twice `max_outage_ms`.
- The predecessor may not have seen its last roster write succeed. So the record has the quorum of the roster before it, and the successor takes the smaller one.

A record of an earlier release has no rule, and a record merged from two stores loses it. Both wait as before.

**Result.** On real processes with six relays, a deletion is acknowledged 191 s after the restart; before, none was within 248 s. Without the check of the horizon,
without the successor's quorum, or without its timeout, two, three and three cases of `PredecessorTest` fail.

**Cost.** Without the store *and* over half of the relays, streams are black after `max_outage_ms`, where they used to continue. A controller that has passed its horizon needs the store, as a restarted one does.

**Left to do.** With half of the relays silent, as with one of two, writes still need an operator; `RegistryWaits` pages. A restart of the successor begins its 188 s again.
