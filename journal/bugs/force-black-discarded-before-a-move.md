# A force-black that the target had discarded was confirmed after a move

**Seen:** once in 411 commands of a 30-minute promise check with three cells. The target of a move was killed and restarted while `admin force-black` ran. The command exited with 0, and the target then showed 108 frames.

**Cause.** A relay that has no record yet cannot tell whose creator it is, so it stores a direct override without confirming it. The target's controllers then merged its ID and its request hash, but no entry, because the
shard was not theirs yet. After the activation the command was still repeating that ID. The relays ignored it as merged and confirmed it, and the controllers took it for a repetition after a removal.
Both rules had relied on "merged implies that the entry existed", which discarding broke.

**Fix.** A relay confirms a direct override only while the creator is black on it. A controller records a request's hash only if it serves the creator. The repeated request to the controllers then sets the override.

**Rejected.** Keeping the entry in a cell that lacks the shard: nobody could remove it there, and it would return with the shard. Never merging it: relays hold at most 256 such overrides.

**Why the checks missed it.** The model had one request that was confirmed or refused, and no ID. The random simulation sent each ID on only one path, and replaced its command about every second.
`ShardMoveTest.DirectOverrideThatTheTargetHasDiscardedBeforeTheMoveIsNotConfirmedAfterIt` fails on both paths without the fix, and the model now has IDs and a variant for each rule.
