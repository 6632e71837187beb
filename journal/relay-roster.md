# One definition of who counts as a relay

Five faults of release 0.3.0 had one cause. A lease group member was an address, and the list for a direct `force-black` was "whoever
asked for a lease in the last 4 s".

| Fault | Result in 0.3.0 | Now |
| --- | --- | --- |
| Two of three relays are cut off and renew each other; `force-black` | Exit code 0, visible for 167 s | Exit code 1, and both are named |
| A new relay takes a cut-off member's address; `face delete` | Acknowledged; 295 of 295 later frames show the face | Not acknowledged until the old leases end |
| A relay that was down during a direct `force-black` starts first | Visible | It gets no lease until a relay with the override is back |
| Four of six relays stop gracefully; the controllers restart in turn | Writes wait 163 to 176 s | 0.03 to 0.05 s |
| Three relays in two domains; the larger one fails | A deletion takes 180 s | 3.4 s |

One run each, on real processes. docs/design/leases.md has the rules.

## Identity

| Option | Why not |
| --- | --- |
| The address or the node name | The fault itself |
| A random ID for each process | Safe, and needs no disk. But after a power loss of three of five members nobody can ever answer their fences, so every such restart would block writes for 180 s. |
| **A random ID in a locked file** | Built. Whoever holds the lock knows that the previous process has exited. |

The lock file's inode is stored with the ID, so `cp -r` makes a new relay. A block-level clone looks like a reboot, and remains an assumption.

The identity is a string, `ID@address`, and ID 0 is written as the bare address. A state file of 0.3.0 has no ID, and its stored groups hold bare addresses,
so both open without a migration, and nothing waits after the upgrade.

The same kind of fault had a second instance that nobody had reported: a member kept its grants by the holder's address. A replacement that presented a new
serial hid the grant of the cut-off holder, and the fence completed up to 3 s early.

## The roster

| Option | Why not |
| --- | --- |
| Keep a relay listed until its lease has ended, in memory | Fixes the first fault only. A restarted controller forgets, and a relay can join behind a partition. |
| One roster for the cluster, as a registry record | Every join would be a write that all relays must apply, so it waits a lease for any failed relay, and 200 relays each get the list. Removal needs two phases anyway. |
| A majority of relays acknowledges each join | No relay could join after the loss of most, which is when new ones are needed. |
| **A stored roster for each controller, and one acknowledgment** | Built. The administrator asks every listed relay, so one acknowledgment intersects with that. |

The roster is in the record that already held the groups, and travels in the fence that already carried the list. The answer to the fence is the acknowledgment.
The controller matches answers to fences by their order, so relays of 0.3.0 acknowledge too, and an upgrade works in any order.

## What it costs

- A new relay cannot join while the store is down. One that is still in the roster can restart.
- A direct `force-black` exits with 1 if a relay has restarted during the outage or cannot write its disk, although the creator is black there.
- If every relay is lost together with its disk, new ones wait 180 s. I weighed three bounds. None at all is the only one without a leak, but a single
  relay in a container without a volume would then never serve again after a crash. "Until the leases have ended" is 4 s for a single relay, after which a
  replacement shows the creator. Skipping the wait when the connections were reset is wrong behind a firewall that rejects. With `max_outage_ms` the command
  can say exactly what it promises.

The packaging test found how easily that wait is reached: it kills both relays and starts them under other names, and they were not ready after 60 s. Now a
renamed relay finds its file by its address, and a relay with a new address reports that its old identity has left.

## Leaving

A member that leaves is renamed in every existing group, to a name that no relay has and that counts as an answer to every fence. Removing it instead
would change the quorums of serials that are already out. Because the name is gone, a relay that returns can only enter a new group, and needs no special case.

## Two waits that safety did not need

The simulator found both once it drew lost disks (`simulator.md`).

- **A pending direct override kept every new relay out.** A controller changed no roster until the override was in the registry, because a restart would
  forget it. But a restarted controller commits nothing until its old groups are fenced, so after the loss of most members one `force-black` blocked their
  replacements for 180 s. The pending overrides are now in the same record as the roster. `roster.pml` failed my first version of that change, in which a
  roster write that commits after a restart admitted a relay without its overrides; the code adopts a roster only by reading the record, and so does the model now.
- **The wait ran twice.** While no relay answers, the lost group stays current. The first grant after 180 s named it again, so any fence in the next 180 s
  waited for the same lost members. The controller now starts an empty group once all delegations have expired. A relay that returns shortly before that
  still gets a serial in the old group, and restarts the wait.

## The models

Both were written before the code. `lease_group.pml` finds the address reuse (`MEMBER_IS_AN_ADDRESS`, `HOLDER_IS_AN_ADDRESS`) and the wait after a graceful stop
(`LEAVE_IS_NOT_RECORDED`). `roster.pml` finds the cut-off relays (`ROSTER_FOLLOWS_CONTACT`), the administrator beside one controller (`ONE_ROSTER_IS_ENOUGH`) and the restart
order (`JOIN_WITHOUT_ACKNOWLEDGMENT`).

It also refuted my first design, after 31 million states. A relay dropped a direct override once one controller had stored it. It then acknowledged the roster of a
second, lagging controller without reporting anything, and that one admitted a new relay without the override. A relay now keeps and reports the entry for as long as
the creator is black. The searches in the test suite are smaller (two relays with all restarts, three with one, three controllers with none), and still find that fault.

`roster.pml` has no clock, so the timeout after which a controller starts a new roster is tested only in C++.

The same exercise on the C++ code. Each mutation also fails its directed test.

| Mutation | Seeded schedules with joins and leaves that fail, of 40 |
| --- | --- |
| An identity is an address | 33 |
| A relay is unlisted when its grant expires | 8 |
| One controller's roster is enough | 3 |
| A holder is an address; a join needs no acknowledgment; no leave is sent; a leave ignores the member's grants; the disk drops a merged override; a domain can hold a quorum | 0 each |

## Restarts extended the wait for ever

The promise check found writes blocked for 382 s after a lease group had been lost, although the bound is 180 s. A restarted controller knew the
lost group but not for how long it had been lost, so each restart began the wait again. The record now has each earlier group's remaining time,
in steps of a 32nd. A wall clock time would have needed no rewriting, but leases rely on no wall clock. With a bound of 30 s and a restart after
25 s, a write waited 56 s before and 31 s after, in one run each.

If no relay was left to form a new group, a restart still begins the wait again: the lost group is then the current one, and the record cannot
say that no grant has named it. That bug is open, and `restart_repeats_wait_for_lost_relays` is an expected failure. An empty group after two leases without a grant fixed it, but
[blanked running streams](bugs/empty-group-ends-group-leases.md) and was reverted.
31 s after the loss, with a bound of 30 s. The cost: relays that return after such a silence have no group lease from that controller until it has stored a new group.

The wait itself cannot be shorter, because the lost members may renew each other's leases behind a partition. The wait of new relays still begins again at a restart: a grant needs no store, so no record bounds the time of the last one.
