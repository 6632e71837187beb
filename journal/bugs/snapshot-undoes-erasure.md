# A snapshot undid a member's erasure

**Found** by an independent model review of the store. A follower that falls behind receives the leader's database file with its free pages. It kept its own `erasure_time`, so faces that the
leader had not erased yet could stay on its disk for another period, while it reported them as erased.

**Fix.** The eraser notices that the database has another inode than after its own defragmentation, lowers `erasure_time`, and starts a round.

**Cost.** One more erasure for each such snapshot.

**Test.** `test_voter_that_receives_a_snapshot_erases_again`.
