# A restart of one member stopped the store while another was down

Found by an independent model review of the journal, which had accepted it as a cost of [distrusting every disk](../store-recovery.md). No write succeeded until all three members ran.

## Fix

A member that gets SIGTERM stops etcd and gives the end of its log to one other voter, which keeps it in memory. If that voter is the only one at the next start, and the log still
ends there, the disk is current and etcd starts on it.

- The token is consumed before etcd starts. Otherwise a snapshot of the stopped disk could return after later writes.
- Only one member gets it, for the same reason.
- The log must end in the current term, so that no vote in an undecided election can be forgotten.

`status` now shows why a supervisor waits, instead of etcd's refused connection.

An independent model test of that fix froze the third member's disk instead of killing it, and no write succeeded: its supervisor still reported `voting`, so there were two voters.
A member that reports a stall now counts as unreachable, both when the token is deposited and when it is consumed.

That case then failed once in CI, and in 3 of 8 runs side by side. A stalled etcd does not always answer its supervisor, and a missing answer was not reported as a stall.
It is now, which also gives `status` a cause. None of 24 runs failed.

A third test cut the link between the two followers, so that both looked healthy. The rule is now the evidence itself: a member rejoins only if one voter's etcd names the other as its leader. Otherwise it offers its token to every voter, after 1.5 s if both seem healthy.
Using the token at every restart was rejected, because the rejoin is what compares the database. A restart in the 3 s before a stall is reported can still propose its own removal, and the store then waits for the stalled disk.

## What remains, and why

After a crash the member waits. Let A run, B restart and C be down. B and C may have acknowledged a write that A never received. B with a disk from just before that write
gives A and B exactly the state that they would have without the write, so no rule can serve in one case and wait in the other. Trusting a disk after a crash would give up the
guarantee for old disks.

A member that joins by snapshot can still wait 6 s inside etcd, whose request timeout is 5 s plus two election timeouts. A seed must not serve meanwhile, because it would acknowledge
writes from one disk.

## Cost

A stop takes up to 2 s longer if another member does not answer. One route between supervisors, which an earlier release answers with 404.

## Tests

The regression case `store_stops_after_restart_with_member_down`, whose variant `--crash` is an expected failure, `stop_token_unused_beside_stalled_member`, `stop_token_unused_beside_voter_without_quorum`, and `test_stop_token_admits_no_old_disk`.
