# The replacement of a cut-off controller acknowledged too early

**Found** by an independent model test of the leases. A deletion succeeded, and 150 of 150 later frames showed the face behind the
partition.

**Cause.** A controller assumed that the earlier process with its index had exited. That process grants without the store, so the index was
in both majorities.

**Fix.** The store has the address of each index. A controller at another address is refused until the operator names the old one with
`--replaces`. No timeout is safe, because the old process grants for as long as the partition lasts; bounding that would blank every stream
in a long outage of the store. A new host behind the same address remains undetected: it looks like a restart with an empty disk, which must
need no operator.

**Cost.** Moving a controller needs the flag once.

**Test.** `RegistryTest.ControllerAtAnotherAddressMustNameTheOneThatItReplaces`, and the case `replaced_controller_acknowledges_early`.
Its variant `--same-address` is an expected failure.
