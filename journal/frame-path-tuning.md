# Tuning the frame path

This is the first round; [cache-misses-and-wake-ups.md](cache-misses-and-wake-ups.md) continues it, and
[peer-comparison.md](peer-comparison.md) corrects its ratios.

The goal was twice the frames per core of the best proxy, and 1,000 streams per core. The result is 2.04 times and 600
streams on Zen 5, and 1.46 times and 400 streams on Zen 3. The first figure needs a cipher that the proxies do not
have; see [tls-records.md](tls-records.md).

## Roofline

| µs per 12,556-byte frame | Zen 5 | Zen 3 | Source |
| --- | --- | --- | --- |
| Four TCP transfers and nothing else, 600 streams, 4 ms batches | 27 to 36 | not run | `io_backends 600 4` |
| The same with 2 ms / 0.75 ms batches (one run each) | 38 / 49 | not run | `io_backends` |
| AES-GCM, four times | 4.9 | 12.0 | `frame_passes` |
| CRC-32 and XXH3 of the input | 0.7 | 1.4 | `frame_passes` |
| CRC-32 of the result, and its check against a cold input | 3.0 | 2.4 | `frame_passes` |
| Sum, with 4 ms batches | 36 to 44 | | |
| The relay | 47 | 62 | `measure_relay.py` |

The initial estimate was 20 µs for the transfers and a floor of 28 µs. That figure has no sleeping receivers. Here a send
to an idle worker wakes another virtual CPU, and the sender pays: 11% to 18% of the relay's samples are in
`_raw_spin_unlock_irqrestore`, most of them under `sock_def_readable`. 1,000 streams per core would be 33 µs per frame,
which a forwarder without TLS barely reaches on these machines.

The profile near full load on Zen 5 is 55% kernel, 11% cipher, 5% `memcmp` and 23% relay code. The relay code is flat:
no function has more than 3.5%, and even trivial ones such as `parse_dimensions` have 1%, which I read as cache misses.

## Measuring on a noisy machine

Identical runs differed by 10%, and by more when I ran three clusters side by side to save time; that whole series
resolved nothing. What worked was a paired test: a temporary patch switched the variant every 100 ms inside one relay
and recorded the thread's CPU time per frame for each slice, so that all variants saw the same neighbors.

Zen 5, 500 streams, about 22 slices each. Each row changes one thing against the first.

| Variant | Median µs | Quartiles | Kept |
| --- | --- | --- | --- |
| 2 ms batches | 61.4 | 57.4 to 63.3 | |
| No batching | 64.8 | 62.4 to 65.6 | As `coalescing_interval_ms = 0` |
| 1 ms batches | 62.1 | 58.0 to 63.7 | |
| 4 ms batches | 56.8 | 52.1 to 59.3 | Near saturation |
| Copy each body out of its TLS record instead of sharing it | 60.5 | 56.5 to 63.5 | No; no difference |
| Prefetch the payload before encrypting | 58.4 | 55.0 to 61.3 | Yes |
| Also prefetch the destination before decrypting | 57.5 | 54.8 to 60.3 | Yes |
| Write 50 KB at once | 60.1 | 58.1 to 61.7 | Later, for another reason: [event-loop.md](event-loop.md) |
| Prefer a worker that already has a queued write | 54.4 | 48.8 to 58.4 | With a limit |

The first three rows are close because that relay was over 90% busy, and so batched by itself.

## Coalescing interval

Whole runs on Zen 3 at 250 streams, where the loop does idle:

| Interval | µs per frame | p50, p99 delay (ms) |
| --- | --- | --- |
| `baseline` (none, and `SSL_read`/`SSL_write`) | 94, 112, 114 | 13.9, 27.0 |
| None | 80, 85, 98 | 13.5, 26.4 |
| 0.75 ms | 64, 74, 78 | 14.9, 28.3 |
| 4 ms | 62, 63, 65 | 19.6, 33.0 |

A frame waits about 1.5 intervals in all. With no service time at half load, 1 ms gave a p50 of 2.3 ms, 0.5 ms gave
1.3 ms and 0.75 ms gave 1.6 ms; the limit is 2 ms. No fixed value serves both that limit and full load, so the interval
is 0.75 ms and grows by 3 ms as the thread goes from 60% to 85% of a core. Workers do not batch: at 400 frames/s a
batch would hold one frame.

## Sharing a write

A stream may use any of six workers, so choosing one that already has a frame queued in this iteration saves a system
call and a wake-up. Unlimited, that was the best row above. But it would queue frames behind a full worker, so it now
applies only while the worker has a free slot. A second paired test (600 streams) gave 51.7 µs without it, 50.9 and 51.2
with load limits of 0.9 and 1.1, and 49.2 unlimited. **The gain of the version that was kept is therefore about 1 µs,
inside the noise.** It gains nothing at full scale, where a relay rarely has two frames for one worker.

## Tried and dropped

| Idea | Result |
| --- | --- |
| io_uring: multishot receives, provided buffers, one submission for all sends | 34.1, 29.4 and 30.8 µs against 32.0, 29.5 and 35.5 for epoll, in the bare forwarder (`bench/frame_path/io_backends.cpp`). The cost is inside TCP and the wake-up, not in entering the kernel. My first version carried as little as a third of the load, because one `io_uring_enter` completes only some deferred receives. |
| A fused checksum and check, 7 tiles at a time | 3.15 against 3.03 µs on Zen 5; 2.28 against 2.44 on Zen 3. Both wait for the cold input. Not worth complicating the code that P1 depends on. |
| Prefetching the input before the check | 49.9 against 50.9 µs, inside the noise |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | 54.8 against 53.7 µs, one run each |
| Writing every frame at once, while it is in the cache | 75 to 82 µs against 60 to 82 in the noisy series, and two of three runs missed the delay limit |

## Not fixed

- **Eight cores** ran at 87%, 77% and 81% of one core's efficiency; the goal was 85%. The loops share no state on the
  frame path and the profile has the same shape. The workers' cost rose as much in those runs (94 to 128 µs), so I suspect
  shared hyperthreads and caches, but did not prove it.
- **3,000 workers for one relay** carried 6,000 frames/s with no blank and a p99 of 34 ms, but the benchmark's own
  monitor fell behind and its CPU figure is invalid. With 1,000 workers the cost is 85 µs against 74 with 150.
- **Large frames** cost about 3 µs per KB on Zen 3, of which the cipher is 1. A body that spans records is still copied
  once after decryption.
- **Overload is not graceful.** At 700 streams on Zen 5 the p99 is 94 ms, and at 900 a third of the frames are late. No
  frame was wrong in any run. Only admission protects a relay.
