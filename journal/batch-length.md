# Shorter batches, and the end of the cheap gains

The third round of tuning, after [cache-misses-and-wake-ups.md](cache-misses-and-wake-ups.md). All figures are from Zen 5 with
OpenSSL 3.6.5's cipher. "Busy" is a 32-core machine whose other 22 cores compiled and tested; "quiet" is an 8-core machine that ran
nothing else. Both share their hosts with other guests.

## Problem

The ratio against the best proxy was 1.39, and 2.0 would need 28 µs per frame. I looked for a structural gain of several
microseconds and found none. Two prefetches save about 0.5 µs each, and shorter batches lower the delay near saturation.

A profile at 600 streams and 46 µs per frame, busy machine, before the changes:

| Part | µs | Comment |
| --- | --- | --- |
| `send`, without wake-ups | 11 | Includes the receiver's TCP input, and 1.6 to allocate and zero pages |
| Waking the receivers | 5.2 | Only on loopback |
| `recv` | 8.3 | 3.9 to copy what another core wrote; 1.9 for pure TCP acknowledgments, 0.26 per frame to workers |
| epoll | 1.3 | |
| libcrypto | 8.2 | 6.0 in the main loops: 1.5 per pass, against 0.8 in the cache |
| `memcmp` in the checker | 2.1 | |
| CRC-32 and XXH3 | 1.0 | |
| Relay code | 7.6 | No function has more than 0.8 |

## Method

One relay's cost moves between 31 and 48 µs within seconds, so whole runs resolve nothing. The last round's paired test resolved
±0.5 µs, which was as large as most effects. This time a temporary patch switched up to ten changes at once, each at random, every
30 ms. A regression of the difference between consecutive slices, clipped at 8 µs, on the switches that changed gives every change
all 2,000 slices: ±0.15 µs in about a minute. The load was 600 streams.

## Each change by itself

µs saved per frame; several figures are separate runs. The standard error is 0.12 to 0.2, or about 0.3 for those marked *, which had
slices of 100 ms.

| Change | Busy | Quiet | Kept |
| --- | --- | --- | --- |
| Prefetch the input before the result's checksum | 0.68*, 0.54, 0.64 | 0.72*, 0.44, 0.60 | Yes, the first 16 KiB |
| Prefetch the next free `PendingFrame` | 0.52, 0.52 | 0.20, 0.49 | Yes |
| Decrypt in place, then copy to the cold buffer | 0.42, 0.40 | 0.11, 0.04 | No |
| Gather a record in the scratch area, and encrypt it in place with one call | −0.07 | 0.06 | No |
| Encrypt a frame for a worker when it is queued, while it is cached | −0.79 | −0.12 | No |
| Write to a worker from 52 KiB | −0.32* | −0.40* | No |
| Write at once from 56, 122 or 235 KiB instead of 112 | −0.16, −0.02, −0.61 | not run, 0.06, −0.39 | No |
| Send each acknowledgment at once | −0.89 | −0.68 | No |
| Read workers with `MSG_PEEK` and discard after the write, which then carries the TCP acknowledgment | −0.42 | | No |
| Limit a shared write to one packet | −0.22 | −0.05 | No |
| Share writes up to a load of 1.6 | −0.01 | 0.02 | No |
| Share writes with a cost factor of 0.2 | −0.05 | −0.10 | No |
| Compare runs of unchanged tiles with one `memcmp` | −0.09 | −0.08 | No |
| `syscall` instead of glibc's cancellable `recv` and `send` | 0.10 | 0.13 | No |
| Align the input scratch area to a page | −0.02 | 0.16 | No |
| `prefetchw` for the decryption buffer | −0.21 | −0.11 | No |
| Touch each page of the next decryption buffer ahead | 0.33* | −0.31* | No |
| Touch each page of the input when its result arrives | 0.20*, 0.03, 0.31, 0.04 | 0.48*, −0.21, −0.07 | No |
| Touch each page of a connection's queued payloads | 0.05*, 0.16 | 0.34*, 0.09 | No |
| Prefetch a worker's pending frames before `recv` | −0.07*, −0.06 | 0.27*, −0.16 | No |
| Prefetch the headers and reference counts of queued messages | 0.36, 0.40 | 0.09 | No |
| Prefetch the output scratch area before a write | 0.35, −0.11 | −0.03 | No |
| Prefetch the next free buffer, the six links, the ciphertext, its destination, more of the tick's scan, or the working set again after `recv` | −0.25 to 0.14 | | No |
| Remove the prefetch of the decryption buffer | 0.02 | | No change |
| Remove the prefetch before encryption | −1.42 | −0.92 | No |
| Remove the flush between reading workers and reading publishers | 0.11 | 0.08 | No; it is there for the delay |

These needed another method, and ran on the busy machine:

| Change | Result |
| --- | --- |
| No retention at all, as the bound for any scheme that avoids its cold memory | −0.5 ± 0.6 µs, in slices of 1.2 s whose first half is ignored |
| Retain a copy made with non-temporal stores, and reuse the cached buffer | 0.75 ± 0.6 µs, in the same way |
| `-flto -fno-plt` | The executable had 0.19, 0.21 and 0.22 samples per kernel sample, against 0.22, 0.22 and 0.25: about 0.7 µs. Not worth link-time optimization of every test and of the installed libraries. |

**My wrong guesses.** In a microbenchmark, touching the four pages of the next buffer cut AES-GCM from cold memory from 2.6 to
1.7 µs (1.9 to 1.5 on the quiet machine), so I expected 2 µs from four such changes. None gained in the relay; perhaps too much runs
between the touch and the use. The profile charged 0.9 µs to encrypting headers and payloads as separate fragments, but the copy that
avoids it costs as much. I also expected retention to cost 1.5 µs. And the last round had dropped the first row at −0.5 ± 0.7 µs.

Not built:

| Idea | Why |
| --- | --- |
| Acknowledge every fourth frame | At most 1.2 µs. Released publishers ping 143 ms after the acknowledged frame, so 10 ms of jitter would cause a ping, which costs more. A longer timeout delays failover. |
| Workers that hold results to send several at once | The relay already reads 2.6 results per call here. At full scale a worker rarely has two results for one relay. |
| Workers that wake on a timer, or a receive window that moves TCP acknowledgments into the sender's context | They only move cost to another process on loopback. |
| Zero-copy sends | Loopback copies anyway, so I could not measure them. |

## Batch length

| Interval | µs saved against 4 ms, busy | Quiet |
| --- | --- | --- |
| 2.5 ms | −0.80 | −0.90 |
| 7 ms | 0.59 | 0.73 |
| 7.25 ms, 650 streams, slices of 150 ms | 0.43 ± 0.22 | |

Beyond 4 ms a batch saves 1.5% of the CPU time and adds 5 ms to the median delay. A 4 ms batch already moves 1.8 MB through an L2
cache of 1 MB, which I think cancels the saved system calls. At 700 streams it was the delay limit that failed, not the core. So the
interval now stops at 3.75 ms, as in 0.1.0, and follows the same curve below 75% utilization. An overloaded loop still makes longer
batches by itself.

Alternating whole runs on the quiet machine:

| Series | Limit | µs per frame | p99 delay, ms | Runs within the limits |
| --- | --- | --- | --- | --- |
| 700 streams, a prototype with half the curve | 7.25 ms | 33 to 41 | 30 to 45 | 4 of 5 |
| | 4 ms | 33 to 40 | 29 to 34 | 5 of 5 |
| 800 streams | 7.25 ms | 30 to 39 | 31 to 192 | 3 of 6 |
| | 3.75 ms | 31 to 41 | 32 to 140 | 2 of 6 |
| 700 streams | 7.25 ms | **33 to 37** | 30 to 36 | 6 of 6 |
| | 3.75 ms | **39 to 43** | 32 to 46 | 5 of 6 |
| 700 streams, the same executables in the order ABBA | 7.25 ms | 37 to 46, median 40 | 36 to 91, median 48 | 3 of 8 |
| | 3.75 ms | 34 to 42, median 40 | 32 to 58, median 35 | 7 of 8 |

The third series contradicts the paired test in six pairs of six. The policy cannot explain it: at 34 µs the loop is 71% busy,
where both versions choose the same interval. I suspected a period of the host's load that matched the alternation, and repeated it
in another order. The difference vanished, but I did not prove the cause. In all, 19 of 25 runs met the limits against 16 of 25, so
whole runs alone would not justify the change; the paired cost, the median delay and the stalls below do.

`bench/measure_overload.py`, 500 streams, busy machine, blanks per million in three alternating runs:

| Fault | 7.25 ms | 3.75 ms |
| --- | --- | --- |
| The relay stops for 60 ms every 2 s | 1,463, 9,063, 1,515 | 200, 478, 0 |
| A busy process shares its core for 10 s | 305,907, 288,678, 245,856 | 276,900, 309,181, 111,530 |

No frame was wrong or missing. Nothing here touches acknowledgments or the clients' timeouts, so I did not measure failover again.

## All together

The published comparison ([peer-comparison.md](peer-comparison.md)) stopped at 500 streams, below the last round's 600, so I checked
for a regression: 16 runs each at 650 streams on the quiet machine, in the order ABBA.

| Source | µs per frame | p99 delay, ms | Runs within the limits |
| --- | --- | --- | --- |
| Before this round | 38 to 45, median 40.8 | 33 to 65, median 36.8 | 15 of 16 |
| Final | 37 to 46, median 40.4 | 31 to 44, median 33.0 | 16 of 16 |

No run had a blank or wrong frame. **The shorter batches give back most of what the prefetches save, so this round's gain is 4 ms of
delay, not frames per core.** The comparison's two failures at 700 and 600 streams did not recur. I attribute them to the host, but
did not trace them.
