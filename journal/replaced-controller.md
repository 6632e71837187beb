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

By reading, one case is left: the old process stays cut off from the store, a relay returns to it, and that relay is also admitted by a second controller that then falls behind.

**Cost.** Moving a controller needs the flag once. So does a controller with a new disk if a relay is lost while a second controller is down or also has a new disk; `status` says so. One store read a second.

**Tests.** `RegistryTest.ControllerAtAnotherAddressMustNameTheOneThatItReplaces`, `PredecessorTest`, and the case `replaced_controller_acknowledges_early`, also with `--same-address`.
