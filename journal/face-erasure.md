# Erasing deleted faces

## Problem

A deleted face could be decrypted with the cluster's key from all three etcd logs, 11 minutes and a rolling restart after
its deletion. It survives in five places:

| Place | Until |
| --- | --- |
| The registry's log entry | 30 to 60 s after the registration |
| etcd's history | Compaction |
| Free pages of the database file | They are reused. A snapshot for a new member copies them too. |
| The write-ahead log | 64 MB of later entries: most of a day on a quiet cluster |
| The leader's entries in memory | 5,000 entries after a snapshot. A member that joins a young cluster gets the log from index 1 and writes it to its own disk, which is why the rolling restart did not help. |

## Options

| Option | Result |
| --- | --- |
| A key for each face, destroyed on deletion | The keys need replicated storage that can erase, which is the same problem. Not built. |
| Rotate one key for all faces | Rewrites a million records each period, and makes controllers' key files mutable state. Not built. |
| Rejoin each member periodically | Copies the leader's free pages and possibly its old entries, and removes the spare member each time. Not built. |
| Delete log segments from the supervisor | One more edit of etcd's files, and the current segment stays. Not built. |
| Compact, defragment, and pad the log until etcd deletes it | Chosen: only documented requests, and no change of membership. |

The padding is a transaction whose condition fails, so it enters the log and not the database. 5,000 entries of 12,800 bytes
fill a segment and push the old entries out of memory; 1,000 empty ones cause a snapshot, for which `--snapshot-count` went
from 10,000 to 1,000. The two sizes are constants inside etcd, so the round does not trust them: it succeeds only when
every segment that existed at its start is gone.

Deleting a file leaves its blocks readable on the device. The supervisor keeps each file open, and overwrites it once its
link count is 0. The test holds its own descriptors to the old files and requires zeros in them.

The schedule is a wall-clock time in the replica, not a timer, because a cluster that restarts more often than the period
would never erase. A new member inherits the earliest time of the voters, since it copies their free pages.

Erasure is unconditional. The supervisor cannot tell a deletion from other encrypted writes, and at the target a face is
deleted or replaced in every period anyway.

## Cost

Each round writes 64 MB to every member's log, copies the database once and may change the leader. etcd deletes segments
on a 30 s timer, which is most of a round on a small store.

One run with a million records of 512 bytes (688 MB), all members on one disk and 16 cores, and one client that writes a face
every 20 ms:

| | p50, ms | p99, ms | Slowest, ms | Failed |
| --- | --- | --- | --- | --- |
| Before the rounds, 2,600 writes | 5.1 | 12.4 | 205 | 0 |
| From the first member's round until 15 s into the third's, 2,411 writes | 5.8 | 22.3 | 316 | 0 |

Each member's round took 27 to 32 s.
