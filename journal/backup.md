# Backup and restore

## Problem

The documented backup was a copy of a stopped member's directory. Restoring it brought deleted faces back, dropped later
overrides, and reused stream IDs and face versions. It also worked only because restarted controllers forgot their revision,
so the same steps by accident went unnoticed.

## Where the later changes are kept

They must outlast the store, so they cannot be in it.

| Option | Result |
| --- | --- |
| A process that follows the store's log | One more service, off by default, and the log is trimmed after 30 s. Not built. |
| The committing controller syncs a record before it acknowledges | One copy, and an fsync in series with a write whose p99 has little margin. Not built. |
| Every controller polls the log | Three more readers of every batch, and a window of one period. Not built. |
| Every controller records each batch that it applies | Chosen. An acknowledgment already needs a majority to have the batch, so any majority of records has it, unless their processes die within the milliseconds before the background write. |

The record has no face, or [erasure](face-erasure.md) would need to cover it. So a face that was registered after the backup
is lost, and the restore must also remove that creator's older face, which they had replaced.

It is a SQLite table with one row for each creator. That bounds its size without a compaction of my own, and a table of
revision ranges lets the restore prove that the union of the records has no gap.

## The backup is not a snapshot

A read at one revision fails if a compaction passes it, and erasure compacts three times an hour. The backup reads the head
first and then pages at the current revision. Replay compares versions for each creator, so a record that is newer than the
head is harmless.

## Identifiers

A fixed jump is not enough: restoring the same backup twice without a record would jump to the same place. The revision moves
to the Unix time in units of 2^-20 s. The term has only the 24 high bits of a stream ID, so it moves to the minutes since 2026,
which lasts until 2057 and assumes fewer than one election a minute. With a record, its values count if they are higher.

A restored revision is a multiple of 2^20, which is how a later restore tells that jump from a gap in the record. That was wrong; see
[store-histories.md](store-histories.md).

## A record that lacks its tail

Revision ranges prove that a record has no gap, but not that it is complete. On full disks all three records stopped at the same revision, and
`restore` revived a deleted face with exit code 0.

| Option | Result |
| --- | --- |
| Acknowledge a write only once the record has it | A full disk on the controllers would then block `force-black`. Not built. |
| An empty file whose name has the applied revision (chosen) | A rename needs no data block, so it advances on a full disk. |

The first version accepted a record that had been copied without that file, since records of 0.3.0 have none. A record now says in its SQLite
`user_version` that it has a marker. A read-only or stalled disk still hid the last writes, until
[acknowledgments waited for the marker](bugs/restore-after-read-only-disks.md).
