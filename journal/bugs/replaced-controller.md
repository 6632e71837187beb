# The replacement of a cut-off controller acknowledged too early

**Found** by an independent model test of the leases. A deletion succeeded, and 150 of 150 later frames showed the face behind the
partition.

**Cause.** A controller assumed that the earlier process with its index had exited. That process grants without the store, so the index was
in both majorities.

**Fix.** The store has the address of each index. A controller at another address is refused until the operator names the old one with
`--replaces`. No timeout is safe, because the old process grants for as long as the partition lasts; bounding that would blank every stream
in a long outage of the store.

**Behind the same address,** a replacement looks like a restart with an empty disk, which should need no operator. The stored groups now name the disk, by a locked file as for relays.
The old process can grant only to the relays of its stored roster, and a relay has one session for each index. So a process with another disk confirms nothing until each of those
relays has connected to it, or can get no majority because the other controllers no longer admit it (`PredecessorGuard`). Each controller checks its record once a second, and stops if a
process with another disk has taken it over.

Rejected on paper: a generation number in every grant, by which relays discard the old process's leases. It fails when two controllers are replaced, since nobody behind the partition learns the number.

## A relay that returns to the old process

An independent model test then reproduced what had been left by reading, in 3 of 3 runs. The old process stayed cut off from the store, and a relay returned to it in a partition with a second controller.
A deletion was acknowledged in 0.05 s, and 90 of 90 later frames showed the face. One connection to the successor had been taken for a lasting one.

The successor now stores the random ID of the process that it replaced, and every grant lists those IDs. A relay ends that process's lease and delegation, refuses its grants, and stores the IDs.
The guard releases a relay only once it reports them as stored. A relay that the successor never met gets a majority only through a controller that has admitted it anew, and the write that admits it reads the IDs.

Comparing start counts instead, as the tester proposed, was rejected: after a restore without records they can be lower, and running relays would refuse every controller for good. An ID refuses one process only.

A relay whose disk fails reports the IDs without having stored them, because one full disk would otherwise block writes after the controllers' replacement. It can forget them at a restart, which matters only beside a controller that has had no store since the replacement.

**Cost.** Moving a controller needs the flag once. So does a controller with a new disk if a relay is lost while a second controller is down or also has a new disk; `status` says so. One store read a second, of every controller's record. A relay's lease from the replaced process no longer bridges the time until the successor's first grant.

**Tests.** `RegistryTest.ControllerAtAnotherAddressMustNameTheOneThatItReplaces`, `PredecessorTest`, and the case `replaced_controller_acknowledges_early`, also with `--same-address`, and `replaced_controller_serves_returning_relay`.
