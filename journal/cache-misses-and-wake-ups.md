# Cache misses and wake-ups

The second round of tuning, after [frame-path-tuning.md](frame-path-tuning.md) and before [batch-length.md](batch-length.md).
[peer-comparison.md](peer-comparison.md) describes the comparison that it was meant to win. Unless a row says otherwise, figures
are from Zen 5 with OpenSSL 3.6.5's cipher while 22 other cores compiled and tested. They are therefore higher than those in
`docs/results/performance.md`.

## Problem

With the same cipher library on both sides, the relay cost about 60 µs per frame at 500 streams, and a tuned proxy 65 to 100.

| Per frame | Before | Comment |
| --- | --- | --- |
| System calls | 2.3 | 0.9 sends and 1.35 receives; none returned `EAGAIN` |
| Packets | 1.04 | 0.15 were pure TCP acknowledgments |
| Inter-processor interrupts (IPIs) | 0.53 | 9.4 µs, so **17 µs each** in this nested virtual machine |
| Relay code | 13.7 µs | Flat, with 0.5 µs in functions of five instructions |

A microbenchmark over 230 MB of frame buffers explained the last row:

| µs | 4 KiB pages | Huge pages |
| --- | --- | --- |
| One cache miss | 0.48 to 0.51 | 0.20 to 0.26 |
| AES-GCM of 12.5 KB, all in the cache | 0.72 (1.2 at times, presumably with a busy sibling thread) | The same |
| The same into cold memory, with a prefetch | 3.3 to 3.6 | 1.6 to 1.7 |
| The same from cold memory, with a prefetch | 2.8 | 2.0 to 2.2 |
| The same in the cache, then non-temporal stores to cold memory | 1.9 to 2.1 | 1.5 to 1.6 |

So the relay's own code was about 30 dependent misses per frame, each with a two-dimensional page walk.

## Each change by itself

A temporary patch switched one change off at a time, in random order, every 100 ms inside one relay at 550 streams. Each
figure is the trimmed mean of 69 paired differences, with its standard error. All changes together cost 48.8 µs.

| Change | µs saved | Kept |
| --- | --- | --- |
| Prefetch the next two connections and their working sets | 3.7 ± 0.5 | Yes |
| Prefetch a frame's working set when its result arrives | 1.2 ± 0.6 | Yes |
| Share a write up to a worker load of 1.3 with a cost factor of 0.45, instead of 1.0 and 0.7 | 1.9 ± 0.5; 3.5 ± 0.6 against no sharing | Yes |
| Write at once from 112 KiB instead of 52 KiB | 0.7 ± 0.5 | Yes |
| Batches of up to 7.25 ms instead of a fixed 3.75 ms | 0.4 ± 0.6 at this load, where the policy chooses about 4 ms. In another series, 10 ms saved 4 against 3.75. | Yes |
| Evict retained output on input, so that a result reuses the cached input buffer | −0.1 ± 0.6 | Yes; it costs nothing, and the working sets assume it |
| Prefetch the whole input before the check | −0.5 ± 0.7 | No |
| Prefetch the decryption buffer before `recv` | −0.6 ± 0.5, after 1.1 ± 0.7 in a shorter series | No |

These could not be switched at run time, so their figures are shares of a profile or whole runs:

| Change | Effect |
| --- | --- |
| Heap on huge pages | Relay code 14.2 to 11.5 µs. Whole runs with everything else: 52, 47, 48 and 45 µs, against 50, 53, 53 and 45 without. |
| OpenSSL's provider functions instead of `EVP_*`, and a prefetch of the key schedule | libcrypto outside AES: 3.0 to 1.1 µs. In the cache the calls alone save 0.18 µs per record with 3.0, and 0.02 with 3.6. |
| Edge-triggered epoll for loops that batch | Polling 2.5 µs (3.7 with a second poll per iteration) to 1.3 |
| Read workers, flush, and only then poll publishers | No change in CPU time (0.6 ± 0.8 saved). A frame no longer waits for a whole iteration's results; that gain in delay was not measured by itself. |
| **All together**, alternating whole runs at 500 streams | **66, 64, 60 and 64 µs to 52, 47, 48 and 45** |

With 440 streams, keyframes, and three of 33 workers first slow and then stalled, the release cost 64 and 63 µs with 0 and
207 blanks per million and a p99 of 35 and 36 ms. The new code cost 47 and 50 µs with no blank and a p99 of 29 and 30 ms. The
simulator's results did not change, but it never shares a write, so only real runs test that rule.

**Working sets.** Prefetching along a chain of pointers still waits for each link. Instead a connection records the addresses
that its last message used, while they are cached, and the loop prefetches that list one connection ahead. A stale address is
harmless, so the list needs no invalidation.

**Huge pages.** The first round saw no gain from `glibc.malloc.hugetlb=1`. glibc advises only the first part of a thread's
heap: 28 of 200 MB were huge even with `top_pad` at 8 MiB. With `top_pad` at 64 MiB, the size of such a heap, all of it is. A
slab allocator of our own would need no environment variable, but would have to return memory between size classes.

**A bug that longer batches would have caused.** The scheduler treats a tick that is over 5 ms late as a pause of the process,
and postpones hedges by that time. With 7 ms batches every tick is that late, and hedges came too late. It now compares
with the usual lag; `HedgesInTimeWhileTheLoopRunsInLongBatches` fails without that.

## Tried and dropped

| Idea | Result |
| --- | --- |
| Acknowledge every 120 ms instead of 90 | 0.1 ± 1.1 µs saved. It is at the edge of the clients' timeout, after which they ping. A longer timeout could save 1.2 µs, and would delay the worst failover. |
| Send each acknowledgment at once, or every 16 reads, while its socket is cached | 15.8 and 14.4 µs per acknowledgment, against 14.5. The cost is the publisher's socket and its wake-up. |
| Write to a worker just before reading it, so that the write carries the TCP acknowledgment | Receives 4.8 to 3.9 µs, but selection then lacks the newest results: 48 and 51 µs in all, against 47 and 49, and 2.5 ms more p99 |
| Share writes up to a load of 1.6 | 0.3 ± 1.1 µs more than 1.3 |
| Write at once from 225 KiB | −1.3 ± 0.9 µs against 52 KiB |
| Encrypt in 4 KiB pieces and prefetch the next | 0.5 ± 0.6 µs |
| Keep the other virtual CPUs awake with idle-priority spinners | The relay got worse (58 against 53 µs). I had blamed the halted CPU, but an IPI to a running one is no cheaper here. |
| Workers that poll instead of sleeping in epoll | Not built. It would save the relay about 5 µs, only on loopback, and cost each worker more than that. |
| `-flto -fno-plt` | 56 to 58 against 59 to 60 µs on the old code, within the noise between builds; not repeated |

## What remains

Time inside each call, measured with the time-stamp counter in two runs of 47 µs per frame:

| Part | Calls per frame | µs per call | µs per frame | Floor |
| --- | --- | --- | --- | --- |
| Receive from a publisher | 1 | 3.9 | 3.9 | One call per frame |
| Write to a worker | 0.23 | 39 | 8.8 | 3.3 without the IPI; 8 slots limit a write to about 5 frames |
| Receive from a worker | 0.39 | 12 | 4.8 | |
| Write to egress | 0.11 | 35 | 3.8 | |
| Acknowledge to a publisher | 0.34 | 15 | 4.9 | Set by the 250 ms failover |
| Four passes of AES-GCM | | | 8.7 | 2.9 to 5 in the cache |
| Everything else: checks, hashes, dispatch, polling | | | 12 | About 4 |

The kernel's 26 µs alone are three quarters of the 33 µs that 1,000 streams per core allow. About 10 of them are wake-ups and
TCP input of other processes, which a relay pays only on loopback. With 8 workers of 64 slots instead of 41 of 8, an earlier build
cost 47.5 instead of 53.1 µs. I did not change the benchmark's pool, because production has more workers per relay, not fewer.
