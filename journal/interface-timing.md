# The slowest interfaces: `backup` and the Python client

All figures are from four cores of a virtual machine whose other cores were busy, so only the ratios carry over.

## `backup` was quadratic

It took 0.4 s for 50,000 faces and 24.5 s for 500,000. It read pages of 500 keys, each from the last key to the end of all faces. etcd 3.4 visits every key of a range in its index,
whatever the limit, so 500,000 faces cost 250 million visits.

| Option | Verdict |
| --- | --- |
| Larger pages | Still quadratic, and a page of 16 KiB faces soon exceeds gRPC's message limit. Not built. |
| Equal ranges of creator IDs | Consecutive IDs all fall into one range. Not built. |
| **End each read with the keys that share a prefix with its first key** | The prefix is the common one of the last full page, and loses a character after each partial page. A read visits at most about 16 pages, for any distribution of IDs. |

`bench/measure_registry.py`, with half of the IDs consecutive and half random, in seconds. It checks the faces after the restore.

| Faces | | 02fe6bb | Now |
| --- | --- | --- | --- |
| 50,000, one run | `backup` | 1.0 | 0.7 |
| 200,000, three alternating runs | `backup` | 12.0 / 13.4 / 13.0 | 2.7 / 2.9 / 3.0 |
| | Import | 14.8 / 14.4 / 12.3 | 12.6 / 11.9 / 12.6 |
| | Start of an empty store, and `restore` | 6.7 / 6.5 / 6.4 | 6.1 / 7.0 / 6.4 |
| | Start of the whole cluster | 9.3 / 9.1 / 9.4 | 9.3 / 9.8 / 10.7 |
| 500,000, one run | `backup` | 73.9 | 8.4 |
| | Import; `restore`; start | 41.5; 13.6; 22.5 | 37.1; 15.5; 23.0 |

A read of one face over HTTP took 4 to 7 ms at every size.

## The Python client polled

A publisher woke every 10 ms, and a subscriber twice as often, because its locator had a timer of its own. That is 3 to 7 wake-ups for each frame, each with cold caches.

Deadline timers for each state would have meant a rewrite of both state machines. Instead the loop that polls says for how long it has nothing to do: a publisher until its oldest frame
could be due for a hedge, a subscriber until its next `Ping`, and both for at most 100 ms. A lost connection, an update and a frame that waits for its hedged copy request a tick at once. During any
failover the tick is still 10 ms. The clock that excludes a blocked event loop now also advances between ticks, or a frame's deadline would be up to 100 ms early.

A received frame was also copied four times and is now copied twice; a sent one once instead of twice.

CPU time for each frame in µs, for one stream at 30 frames/s, in three alternating runs. It includes the caller's pacing and file access.

| | C++ commands | Python before | With the tick alone | With fewer copies too |
| --- | --- | --- | --- | --- |
| Publish 12 KB | 126 / 201 / 203 | 338 / 788 / 754 | 555 / 623 / 465 | 526 / 584 / 571 |
| Subscribe 12 KB | 189 / 190 / 184 | 909 / 779 / 800 | 359 / 597 / 463 | 350 / 467 / 442 |
| Publish 0.9 MB | 872 / 893 / 935 | 3,753 / 3,424 / 3,414 | | 2,744 / 2,725 / 2,540 |
| Subscribe 0.9 MB | 1,324 / 1,342 / 1,226 | 3,448 / 3,217 / 3,252 | | 2,400 / 2,351 / 2,387 |

So Python takes 2.3 to 2.8 times the C++ commands' time for small frames, where it took about 4 times on this machine. The tick's column is from an earlier set of runs, beside 673 / 742 / 933 and 898 / 720 / 705 before.

## An audit read every stream's records

A hash covered a whole block, so a query for one creator made each relay hash all of its records, and two of them send them. An hour at 6,000 frames/s is 2 GB for each.

| Option | Verdict |
| --- | --- |
| An SQLite index by creator | A busy relay has the creator in every block, so it saves nothing there. Elsewhere, an edit of the index would hide records. |
| Filtering on the relay | It drops the evidence. |
| **32 buckets by creator in each block, and their hashes under the seal** | Chosen. The index and one bucket prove that the creator's records are complete. |

The index is a further field of the records, which earlier releases skip, and the hash of the whole block stays. Blocks under 12 KB have none. A query no longer notices an edit in another creator's bucket.

`bench/measure_backend_api.py streams`, 60 s of one creator, in ms. The two rows are from different hours on a busy machine.

| | 5 streams | 800 streams on 4 relays |
| --- | --- | --- |
| Before | 173 | 1,235 |
| With the index, and SHA-256 fetched once | 113 | 530 |

So an hour takes about 7 to 30 s, which is still extrapolated. The controller's profile is now flat.

## Enrollment

`bench/measure_backend_api.py faces` on four otherwise unused Zen 3 cores, with SFace. Wall time over HTTP in ms, as the median and the maximum of five calls:

| 0.3 megapixels | 12 | 12 as WebP | 48 | Five of 12 |
| --- | --- | --- | --- | --- |
| 370, 399 | 612, 635 | 751, 772 | 873, 898 | 2,837, 2,907 |

## Left to do

- A start of all store members takes 45 to 75 µs for each face. With 200,000 on three busy cores, the second member voted 10 s after the recovery began, the first after 12 and the third after 13. By the code, one member starts etcd twice,
  and the others each copy the whole database, because no member may trust its own disk. Members that stopped cleanly together could skip that; it needs a change of the recovery protocol.
- An import reaches 16,000 faces a second. The controller that receives it took 37 µs for each face, and the three etcd members 73 µs together.
- An audit reads its windows one after another, and SQLite reads each whole block. Queries by stream ID do not use the index.
