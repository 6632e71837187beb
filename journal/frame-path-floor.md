# The frame path against its floor

The fifth round of tuning, after [frame-path-at-target-shape.md](frame-path-at-target-shape.md). The goals, as shares of 02fe6bb's CPU time with 200 streams and 45 workers,
were 0.85 at that shape, 0.60 with shared connections and 6 workers, and 0.8 for a viewer. **All three are missed.** The best results are 0.93, 0.68 and 0.87.

## Results

`bench/measure_relay.py`, median µs per frame, with the relay's range. No run had a wrong frame.

Intel Emerald Rapids, five alternating runs of 6 s on four cores, while the other 28 compiled and tested at a load average of about 100:

| | Relay | Worker | Client | Share: relay, all three | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 02fe6bb | 51.7 (48.3 to 55.6) | 83 | 57 | | 36.4 |
| With hedging and the stream record | 52.9 (52.0 to 62.5) | 79 | 62 | 1.02, 1.01 | 37.4 |
| Also the [cipher](cipher-provider.md) and the changes below | 48.3 (45.9 to 53.6) | 76 | 57 | **0.93, 0.95** | 34.3 |
| Also [shared connections](shared-connections.md) | 43.2 (41.4 to 45.7) | 78 | 48 | 0.84, 0.88 | 34.3 |
| Also 6 workers of 60 slots | 35.1 (33.5 to 37.8) | 44 | 50 | **0.68, 0.67** | 34.0 |

One of 1,000 viewers cost 12.7 µs (11.0 to 14.8) against 14.6 (12.6 to 17.2): **0.87**. Two runs had blanks, one in each of the first two rows.

Zen 3, where the cipher is unchanged. Six runs of 8 s in random order, five clusters at a time on an otherwise idle machine, without a blank:

| | Relay | Worker | Client | Share: relay, all three | p99, ms |
| --- | --- | --- | --- | --- | --- |
| 02fe6bb | 78.5 (73.4 to 83.1) | 129 | 91 | | 32.7 |
| With hedging and the stream record, 12 runs | 82.4 (69.0 to 91.5) | 129 | 96 | 1.05, 1.03 | 32.6 |
| Also the buffer cache | 83.5 (68.5 to 88.2) | 129 | 95 | **1.06, 1.03** | 32.7 |
| Also shared connections | 73.3 (64.2 to 79.1) | 130 | 85 | 0.93, 0.97 | 32.4 |
| Also 6 workers | 63.2 (53.7 to 69.9) | 74 | 83 | **0.80, 0.74** | 32.6 |

A viewer cost 21.2 against 22.0 µs there.

## Each change by itself

Whole runs cannot resolve 3 µs. So a temporary patch switched each change every 200 ms by a hash of the boot clock, in all processes at once. A script read their
`schedstat` for each slice and regressed the cost on the switches. Emerald Rapids, 90 s, µs per frame; the standard error is 0.4 to 0.7. Shared connections and 6 workers, unless a row says otherwise:

| Change | Relay | Worker | Client | Kept |
| --- | --- | --- | --- | --- |
| Keep libssl's 17 KiB buffer in a thread cache | −0.9 | −0.8 | −1.1 | Yes |
| The same with own connections and 45 workers | −0.8 | −1.5 | −0.9 | |
| A working set for each substream | −1.5 | | | Yes |
| Prefetch the next connection's key, for each of 1,000 viewers | −0.55 ± 0.18 | | | Yes. With 200 publishers it gained nothing. |
| Prefetch the viewers' sessions in batches | −0.17 ± 0.18 | | | No |
| Prefetch libssl's session; the buffer of a decryption; the input of a patch | +0.3; +0.3; 0.0 | | | No |
| An AVX-512 copy loop instead of `memcpy` around libssl | +1.3 | +1.7 | +2.5 | No |
| No staging copy: write the header in front of the payload, and restore those bytes | −1.1 | −1.3 | −1.4 | No. It writes to shared, verified buffers. |
| End a record at a large message's boundary | +0.4 | −0.2 | −0.2 | No |
| Write at once from 48 KB instead of 112 KiB | +1.5 | +1.3 | +2.3 | No |
| From 230 KB, two series | +0.2, −1.0 | −0.2, −0.3 | −0.8, −1.9 | No. It adds 0.5 ms of delay. |
| A worker reads at once instead of at its next timer | +0.2 | +4.5 | | No |
| A worker's jobs end on a grid of 1 ms; of 2 ms | +1.9; −0.1 | −3.5; −8.8 | +0.9; +2.0 | No |

The grid of 2 ms is the largest gain that is left. On Zen 3 it gave 59, 51 and 82 µs, which are shares of 0.75 and 0.65, but a p99 of 34.0 instead of 32.6 ms. It also holds each slot 1 ms longer, and applies only to the
stand-in's timers. It is `worker_result_grid` in `bench/ablation/frame_path_variants.toml`.

## Roofline

One profile with shared connections and 6 workers on Emerald Rapids, at 41.9 µs, before the buffer cache and the working sets:

| Part | µs | In the CPU cache | What limits it |
| --- | --- | --- | --- |
| `send`, 25 KB | 10.8 | | 4.2 is the receiver's TCP input and wake-up on loopback, and 3.4 allocates and zeroes pages |
| `recvmsg`, 14 KB | 5.4 | | 2.3 sends TCP acknowledgments, and runs the sender's side of them |
| Polling and sleeping | 1.8 | | |
| AES-GCM, three passes and a patch | 4.0 | 3.1 | |
| libssl, libcrypto and their allocations | 3.4 | | About 1 µs for each record |
| Copies around libssl | 2.1 | 1.1 | |
| Two CRC-32 and two XXH3 | 2.6 | 1.2 | Cache misses: XXH3 alone takes 0.28 µs, and 1.0 here |
| Applying and checking the patch | 2.0 | 0.5 | The input is 15 ms old, and the output's buffer 500 ms |
| Relay code, the audit log and clocks | 9.8 | | No function has more than 1.6% |

A minimal forwarder with the same traffic, ciphers and hashes, and without libssl, took 21 µs on this kind of host. So the relay's 35 are that floor, about 5 for libssl and 9 for its own logic. A share of 0.60 is 31 µs, which
needs the removal of libssl or of half of that logic.

With a connection for each stream the kernel is 47% of the relay. A frame there costs a read of its own and half an acknowledgment, and with 45 workers 0.4 writes that each wake a core. A viewer is over half kernel.
A worker is mostly one wake-up with cold caches for each job.

## Against the proxies

The proxies now load the same provider, which a profile of each confirmed. They also run with a preloaded library that spaces their polls by 3.75 ms, and the ratio takes the cheapest of the four.
On the busy Emerald Rapids host, three runs of 6 s, with the delay limit lifted:

| µs per frame | Relay | HAProxy; batching | nginx; batching | Ratio | Without batching |
| --- | --- | --- | --- | --- | --- |
| Shared connections, 6 workers | 34, 38, 45 | 59, 93, 98; 54, 66, 74 | 70, 83, 85; 64, 69, 69 | **1.74** | 2.19 |
| Own connections, 45 workers | 58, 59, 65 | 70, 92, 98; 63, 63, 68 | 73, 89, 107; 73, 80, 85 | **1.07** | 1.52 |

On the idle Zen 3, with every limit, and with the three comparisons side by side on 8 cores each:

| µs per frame | Relay; whole results | HAProxy; batching | nginx; batching | Ratio | Without batching |
| --- | --- | --- | --- | --- | --- |
| Shared connections, 6 workers | 58, 61, 64; 62, 65, 68 | 123, 137, 138; 95, 96, 98 | 112, 125, 135; 96, 115, 127 | **1.58** | 2.05 |
| Own connections, 45 workers | 76, 80, 84; 82, 83, 83 | 131, 135, 137; 103, 103, 109 | 116, 145, 147; 105, 109, 117 | **1.29** | 1.70 |
| 300 streams; saturated proxies with 200 connections | 63, 67, 75; 70, 73, 75 | 65, 66, 83 | 77, 83, 87 | | **0.99** |

So much of the earlier advantage was batching, which a proxy can have too. **The goal of 2.0 is missed.** With shared connections on Emerald Rapids it needs 33 µs; the roofline above has the rest.

## Wrong guesses

- I expected the cipher to save 9 µs, from the microbenchmark. Together with the buffer cache it saved 5 at the median. I suspect that the slow cipher had hidden the cache misses of its input.
- I expected messages that span records to cost a copy on shared connections. It was 0.1% of the samples, because a write rarely holds more than one frame.

## Left to do

- These runs on an idle host with VAES and AVX-512. The busy host's ranges are as wide as the differences.
- Fewer acknowledgments on a publisher's own connection. Hedging raised them from a third to half of the frames.
- A measurement over a network card, where the sender does not pay for the receiver.
