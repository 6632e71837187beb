# Histories of the store

## Problem

Controllers, `backup` and `restore` compared revision numbers. A number cannot tell the real store from an empty, older or restored one
that has reached the same number, and several components did not even wait for that comparison.

## The rule

1. **Every write belongs to a history.** A controller process begins a history with its first batch, under a random ID. The store keeps the
   last revision of each history for good. A *position* is a revision and the ID of the history that wrote it.
2. **A store contains a position** if its head is at least that revision, and either that history reaches the revision in this store, or a later
   `restore` has superseded it. A restore records its branch point: the revision that it loaded, the last one that it replayed, and its new one.
3. **Everyone remembers a position:** the change record and its marker, the backup, and each relay. Relays and controllers report theirs, also during an
   alarm, and a controller keeps a position that the store lacks on its disk.
4. **A store is verified while it contains every known position.** Until then the registry loads no lease, group or roster from it and writes none, and
   `backup` replaces no file with it. A first start knows no position, so any store passes. A read also waits for the positions of a majority of controllers.
5. **An acknowledgment waits until a majority has synced its marker.** Every majority of markers therefore bounds the acknowledged writes.
6. **`restore` proves completeness or refuses.** It needs a majority of records that were there before the loss, every write between the loaded revision
   and the highest known position, and no position from another branch. It may skip only the revisions between a recorded branch point and that restore's revision.

Positions of earlier releases have history ID 0, and only their number is compared.

## Options

| Identity | Result |
| --- | --- |
| One ID for the cluster, changed by `restore` | Tells an empty store from the real one, but not an older copy that has been written to since. Not built. |
| The ID of the last batch | Exact, but the log is trimmed after a minute. Keeping every ID takes 26 million keys a day at 300 batches a second. Not built. |
| A list of branch points in the head | A controller of the previous release rewrites the head without it during a rolling upgrade. Not built. |
| One key for each process that writes (chosen) | A process never continues on a store that lacks its position, so its writes are on one branch. It costs one small put in each batch. The keys are below `controller/`, which earlier releases' `backup` copies too. |

The lease groups have no revision: a store can be rolled back past a change of groups and past no face write. A controller therefore also keeps its last
stored groups in its change record, and merges them with any record in the store that is not their successor.

## What it costs

- Read-only or stalled disks on a majority of controllers block acknowledgments. Full disks do not. `force-black` then goes through the relays.
- An acknowledgment waits for one `fsync` of a directory. The median of 600 sequential writes rose from 7.4 / 6.2 / 6.1 ms to 8.8 / 7.3 / 7.6 ms, and the p99
  from 18 / 16 / 17 ms to 20 / 18 / 18 ms, in alternating runs with the whole cluster on four cores and one ext4 disk.
- A controller that has heard from no majority since its start answers no `face get`.
- A restore across a `restore` of an earlier release is refused, because that one recorded no branch point.
- Earlier releases cannot read the new backups or append to an upgraded change record.

## What remains

- The election, the ends of streams and the barrier keys are still written to an unverified store. They hold no face, lease or override.
- If every node that knew a position is lost or rolled back together with the store, nothing can notice. With `--accept-incomplete-record`, new versions
  and stream IDs then rest on the wall clock and on a [marker beside the backup](bugs/incomplete-restore-reuses-versions.md). With complete records the clock does not matter.
