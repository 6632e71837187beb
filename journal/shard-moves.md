# Moving shards between cells

## Problem

A cluster that outgrows one cell already has all its creators. They must change cells while they stream and write, without a global store, and without
a moment in which two cells serve one creator. The store's keys are sorted by creator ID and a shard is a hash, so finding one shard's records takes a scan of
the whole store: 15 s or more for a million faces. A stream may be black for 1 s.

## Where ownership is stored

| Option | Why not, or why |
| --- | --- |
| The configuration | An edit could give a shard to two cells. |
| A key of its own | Every batch would need a second condition, relays a second push with its own confirmation, and the change record a further table. |
| A further registry record | No ID is free: stream records use all above 2^63. |
| **A field of the overrides record** | Every relay already subscribes to it, a write of it is already confirmed only once every relay has applied it or lost its lease, and the change record already keeps its newest content. Overrides and ownership change in one compare-and-swap. |

The cost: each write of the table (about 3 KB) goes to every relay, and changes the version that an undo of an override expects.

A batch commits only at the revision of the cache against which it was checked, so checking the cached table is enough for writes.

A store without a table had to mean "owns everything", for existing clusters. But a new or wiped cell 0 among others must not. The rule is the log: the first write of a
cell among others stores its table, so a log without one is that of a single cell. Cell 0 makes the first assignment as *offers* (epoch 1), which each
cell accepts once (epoch 2). A wiped cell therefore cannot regain its shards from hints and serve them empty; only `restore` does that.

## Who carries out a move

The command could copy from store to store, as `backup` does. But a command that is killed during a freeze would leave shards black until someone repeats it, and
the copies would bypass the caches and change records. So the source's leader does it, and keeps no state of its own: the intent is in the source's table, and the
copy's position in the target's. After any failure it opens the transfer again. That one path covers lost replies, elections, restores and a second command.

Tokens are random, not ordered. Any opening fences all earlier requests, and every sender writes only values at or after the stored position, so a replay converges.
A deposed leader can only cause another opening.

## Short freezes

| Option | Time frozen |
| --- | --- |
| Freeze, then scan | The whole scan |
| Keys by shard | Needs a migration of every store and backup |
| **Scan once while serving, follow the log, freeze in groups** | Five writes and one read for each group |

Groups have at most 32 shards or 256 streams, because 170 shards of a full cell have 6,600 streams, and admitting them takes most of a second. They also bound what a failed cell can leave frozen.
A frozen shard never thaws: only the target knows whether an activation has committed.

## What had to keep increasing

- **Versions.** Clients hold them, and request IDs are hashed with them. A moved record keeps its version and gets a separate `revision`, and the log skips ahead to it. The change record counts skipped revisions as covered.
- **Stream IDs and generations** start with the term, so the target elects a leader above the source's term. Without that, 7 of 8 simulated runs fail.
- **Restores** end streams by a minimum ID, which would have ended every stream that arrives in a cell that was ever restored. A shard now carries the restore of its earlier cell.

## What the model and the tests found

The model was written before the code. `check_shard_move.sh` searches four configurations, and 22 weakened variants fail.

- A lost lease is not enough to activate: a cut-off relay still accepts a direct `force-black`. One relay must report after it has applied the freeze. The freeze is written twice, because a relay that restarts can
  lose the first write until a majority has it. That last step is an argument; the model has no restart of a relay.
- An import must be confirmed by a majority. Otherwise two lagging controllers give a relay the earlier copy of a deleted face.
- A wrong guess: the variant that ignores the epoch at an opening passed at first. The model let only a copying leader open again; with any leader, it fails.
- By reading: two moves in opposite directions would raise each other's term forever. A cell that sends now refuses a source with a lower ID, and one that receives starts no move.
- The simulator showed that a relay which had already crashed kept a group frozen for its whole lease. An empty write now precedes the freeze and takes that wait.
- An independent test moved streams of one zone to a cell without that worker pool, where they had no output. Room is now checked for each pool.
- A long promise check then lost a `force-black`, which neither the model nor the simulations could reach: see [that entry](bugs/force-black-discarded-before-a-move.md).
- Eight rules were removed from the C++ code in turn. Four of those passed every test at first, also the random faults: the relay's report, the token, the confirmation of imports, and the resume period of an arrived stream.
  Each now has a test that fails without it.

200 seeds of `MovingStreamTest` under random faults passed. With relays that are replaced with empty disks, 7 of 99 seeds fail: a cell then waits for lost relays, as it does without a move. In one of them that wait
kept a group frozen for over 60 s, which ended its streams. The test therefore omits that fault.

## Figures

The first runs, on four cores of a busy virtual machine, with 512-byte faces:

| Faces in the source | The command | Black in a moved stream: median; maximum | Slowest `face register` |
| --- | --- | --- | --- |
| 100 | 1.5 s | 0; 0 s | 0.08 s |
| 1,000,000 | 126 s | 0; 0.03 s | 0.68 s |

Three later runs of each:

| Faces in the source | The command | Most black in a moved stream | Slowest `face register` |
| --- | --- | --- | --- |
| 100 | 1.6 / 1.5 / 1.5 s | 0.03 / 0.03 / 0.07 s | 0.08 / 0.08 / 0.18 s |
| 1,000,000 of 512 bytes | 129 / 102 / 129 s | 0.03 / 0 / 0.10 s | 1.4 / 0.5 / 1.5 s |

Of 30 s for 300,000 faces, the copy took 17 s (9,000 records a second, one request at a time), all 16 groups under 2 s, and the erasure 11 s. Nothing waits for the first and the last, so they were not tuned.

## Left to do

- A group that is frozen when either cell fails stays frozen until both work. A thaw with the target's written refusal would help only if the target answers.
- The archive of override requests beyond the last 1,024 does not move. A later repetition would set a removed `force-black` again, which is the safe direction.
- Hints reach third cells only through the command. If it is killed and the source then fails, those cells redirect to the source until it is run again.
- After `cancel`, the target keeps its copy for 60 s, and neither sends nor receives other shards meanwhile.
- A restore without complete change records trusts the cells in its configuration.
- A move has not run on many hosts, nor with thousands of live streams.
