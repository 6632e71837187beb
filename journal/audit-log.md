# An audit log for the whole cluster

## Problem

"Did stream X leak at T?" had no answer by default. With the log on, an operator had to know which relays the stream had used,
collect their directories, and trust CRCs that anyone could recompute. A relay that had crashed, which is when the question is
asked, might be gone with its disk.

## Where the records are

| Option | Result |
| --- | --- |
| Send every record to the controllers | 1.2 million records/s of 100 bytes is 120 MB/s for three nodes, and grows with the cluster. Rejected on paper. |
| Send one summary for each stream and second | It has no hashes, workers or regions of a frame. Rejected on paper. |
| Each relay copies its log to one other relay | Chosen. The cost for each node is constant, and a query asks all relays. |

## Why an edit is evident

A hash chain alone can be recomputed. A signature with the relay's key adds little, because whoever can edit the file usually
has that key, and the signature cannot be checked after the CA is replaced. So a controller stamps the chain's head with its own
time under a key that relays lack. An attacker can get a seal for a forged chain, but only a late one. Controllers keep no state
for it.

The holder of a copy asks for seals too. Otherwise the last seconds before a crash would stay unsealed.

The archive is SQLite instead of segment files, which replaced my own code for torn writes, rotation and an index by time.

## CPU time

Two relays with 6,000 frames/s each (100 publishers at 120 frames/s, 6 workers), on 16 cores of a busy virtual machine. The
figures are microseconds for each frame over 10 s, from each thread's `schedstat`; off and on alternated. The two groups ran at
different times, so compare within one.

| Version | Log | Whole relay | Event loop | Audit and HTTP threads |
| --- | --- | --- | --- | --- |
| One request for each block | Off | 37.0 / 35.3 / 37.4 | 36.9 / 35.3 / 37.4 | 0.05 |
| | On | 39.7 / 43.1 / 40.2 | 37.1 / 40.4 / 37.6 | 2.7 / 2.8 / 2.6 |
| Copies every 400 ms, seals every 2 s, 16 KiB pages, fewer size checks | Off | 45.2 / 45.9 / 46.4 | 45.1 / 45.8 / 46.3 | 0.07 |
| | On | 50.0 / 49.5 / 49.8 | 47.8 / 47.2 / 47.6 | 2.2 / 2.3 / 2.2 |

I expected under 1 µs, from the bytes that are hashed and written. That was wrong. At half the frame rate the threads used
nearly the same CPU time in a second, so the cost is mostly fixed for each block: a wake-up with cold caches, a transaction
and a request. The profile is flat: 42% kernel, 19% SQLite, 14% libc, 9% libcurl, 8% libcrypto. The four changes of the second
version were measured only together. They cut the threads from 7.3% to 4.9% of a relay without the log.

I also built blocks of 250 ms, and dropped them without a usable measurement: a crash would lose more records than the promise
check allows.

Not tried: a fixed layout instead of protobuf on the event loop, and appending to plain files.

## Missing records are not evidence

Release 0.3.0 answered "no leak" for a time whose two holders were down, and for 285 visible frames that a crashed relay had emitted and
its successor had recorded as black. It verified the records that it had, and never asked whether it had them all.

Refusing whenever any relay is unavailable would make the command useless among 200 relays. It now reads 5 s around the period instead: records
on both sides with contiguous sequence numbers prove that the missing relay had none of that stream. A black record within 1 s of a failover
needs the previous relay's record of the same frame.

Three smaller faults had the same root, that a fallback was never undone. A copy target that was chosen during an outage stayed in the relay's own
domain, a restarted relay sealed only its new blocks, and SQLite's checkpoint was the only fsync, 25 s apart. The first test of the sync passed
without the `fdatasync`; only removing the fix showed that.

Still undetected: the last 500 ms of a stream that never resumes, because a stream's end has no record.
