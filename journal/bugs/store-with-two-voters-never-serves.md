# Two voters served nothing until the third member joined

Found by independent model tests of the registry and of the operator's tools: a full disk in 6 of 6 runs, a crash in 2 of 2.

## Cause

The seed refused controllers until all three members voted, on the assumption that the second would serve them. Controllers use only the leader,
and the seed stayed the leader. A member that died as a learner also kept the second one out, because etcd allows one learner.

## Fix

The seed restarts its etcd for controllers once all vote, or 5 s after a majority does. While it is the only voter, it removes a learner if no supervisor is joining.
Only the seed does that: a removal by ID can hit a member that was just promoted, and the seed counts the voters again before it accepts controllers. Another member's delayed
request could leave one voter that acknowledges writes.

Restarting at once on a majority would take the quorum away in the middle of the third member's join, in every recovery.

## Cost

If the third join takes over 5 s, as with a million faces, the seed's restart interrupts it once.

## Tests

`tests/regressions/store/store_with_two_voters_never_serves.py`, also with `--crash`, and `test_two_members_serve_after_a_recovery_in_which_the_third_dies_as_a_learner`.
