# A record layer between nodes

The sixth round of tuning, after [frame-path-floor.md](frame-path-floor.md). The goals, as shares of 02fe6bb's CPU time with 200 streams and 45 workers, were 0.85 at that shape, 0.60
for a gateway's shared connections with 6 workers, and 0.8 for a viewer. **The first is missed.** The others are met narrowly on a busy Emerald Rapids host, whose runs differ by more than that margin, and missed on an idle Zen 3.

## Problem

With shared connections, libssl, libcrypto and their copies were 16% of a relay's samples. They were 19% of a small worker's, which wakes with cold caches and so pays for every page of code.
[cipher-provider.md](cipher-provider.md#libssl-is-within-10-of-a-record-layer) had estimated that a layer of our own would save 4 to 7%, which would not justify it. That estimate was wrong:
it left out the workers, and it was made on the one processor where libssl had a fast cipher.

## Options

| Option | Verdict |
| --- | --- |
| AWS-LC or BoringSSL | conda-forge has no AWS-LC here, and Debian 12's BoringSSL is from 2022. Not measured. |
| A framing of our own, negotiated by ALPN, with larger records | Not built. It needs a second format for 02fe6bb's nodes and third-party workers. |
| **TLS 1.3 records, sealed and opened in place after libssl's handshake** | Chosen. It is the [reviewed layer](tls-records.md#review-against-rfc-8446), with alerts added. Nothing changes on the wire, so the peer may use any library. |

It runs only if both ends have shown a relay's, worker's or gateway's certificate, the processor has AES-NI, and libssl has sent no ticket and negotiated no record limit.
Phones and viewers never reach it. Its tests run against OpenSSL, and it has a fuzz target.

## Results

`bench/compare_builds.py`: median µs per frame of the relay, the workers and the clients with their checker, and the shares of the relay and of all three. No run had a wrong frame.

The final code, with glibc's allocator, on an idle Zen 3. Four runs of 6 s, four clusters at a time:

| | µs | Shares | p99, ms |
| --- | --- | --- | --- |
| 02fe6bb | 71.9, 118.0, 87.1 | | 32.3 |
| Own connections, 45 workers | 70.1, 91.2, 91.1 | **0.97, 0.91** | 32.8 |
| A gateway's shared connections, 6 workers | 46.8, 59.1, 70.2 | **0.65, 0.64** | 32.5 |
| One of 1,000 viewers; 02fe6bb took 20.4 | 18.8 | **0.92** | 44.3, against 49.4 |

`shared_ratio` was **2.04, 1.82 and 1.87**: 42.6, 47.7 and 47.0 µs against HAProxy with batching at 87, now with the same cipher library. With whole-frame results it was 1.53 to 1.86. `pool_ratio` was 1.37, 1.42 and 1.45.

An earlier series on Zen 3, in the same way. The provider did not yet offer its cipher there, and libssl's path had the [slow copy](#wrong-guesses).

| | µs | Shares | p99, ms |
| --- | --- | --- | --- |
| 02fe6bb | 66.0, 105.7, 80.2 | | 32.3 |
| Own connections, 45 workers | 75.8, 83.0, 93.4 | 1.15, 1.00 | 33.0 |
| The same with a gateway's certificate, so without libssl's records | 54.9, 82.1, 81.5 | 0.83, 0.87 | 32.2 |
| Shared connections without a certificate, 6 workers | 57.8, 51.2, 82.1 | 0.88, 0.76 | 33.0 |
| A gateway's shared connections, 6 workers | 42.2, 49.8, 72.0 | 0.64, 0.65 | 32.4 |
| One of 1,000 viewers; 02fe6bb took 18.2 | 17.2 | 0.95 | |

Emerald Rapids, on four cores while the others compiled and tested:

| | µs | Shares | Runs |
| --- | --- | --- | --- |
| 02fe6bb | 53.9, 82.1, 58.3 | | 2 |
| Own connections, with the layer alone | 51.3, 73.5, 63.8 | 0.95, 0.97 | 2 |
| A gateway's, with the layer alone | 34.5, 37.8, 49.9 | 0.64, 0.63 | 2 |
| A gateway's, with the other changes but without huge pages; 02fe6bb took 53.9, 85.8, 60.6 | 33.8, 35.3, 47.5 | 0.63, 0.58 | 3 |
| One of 1,000 viewers, with the slow copy; 02fe6bb took 15.8 | 13.9 | 0.88 | 3 |
| Own connections, with the slow copy; 02fe6bb took 58.0, 96.3, 66.4 | 57.0, 75.6, 69.7 | 0.98, 0.92 | 5 |
| A gateway's, in the same series | 35.7, 39.8, 52.5 | 0.62, 0.58 | 5 |
| Final: own connections; 02fe6bb took 59.7, 87.5, 70.8 | 54.3, 71.8, 65.8 | **0.91, 0.88** | 3 |
| Final: a gateway's, in the same series | 34.1, 41.9, 53.3 | **0.57, 0.59** | 3 |
| Final: one of 1,000 viewers; 02fe6bb took 17.8 | 14.2 | **0.80** | 4 |

Against the proxies, in the earlier series on Zen 3, three comparisons side by side: the relay took 38.6, 40.3 and 40.3 µs, and the best proxy, HAProxy with batching, 90.0, 88.7 and 81.4. `shared_ratio` was
2.33, 2.20 and 2.02, or 1.67 to 2.00 with whole-frame results. The load now has a gateway's certificate, so these are not comparable with the earlier 1.58. The proxies used OpenSSL's cipher, and the relay libIPSec_MB's.

## Each change by itself

By the earlier method, which switches each change every 200 ms. µs per frame for the relay, the workers and the clients; the standard error is 0.15 to 0.9.

| Change | Emerald Rapids | Zen 3 | Kept |
| --- | --- | --- | --- |
| The layer instead of libssl on a shared connection and its egress, in whole runs, of which the slow copy is a part | | −15.6, −1.4, −10.1 | Yes |
| Write at once from about 230 KB instead of 112 KiB | −0.2, −1.5, −3.2 | −2.3, 0.0, −2.4 | Yes, at 224 KiB. The median delay rises by 0.35 ms. |
| Find the audit log's regions only in the patched tiles | up to −0.3 | | Yes |
| Copy a payload once for all its viewers | −0.45 for each | | Yes |
| Send a single record from libssl's buffer | −0.37 for each viewer | | Yes |
| Wait in `epoll_pwait2` instead of libevent and a timerfd, for a worker of 8 slots | −4.1 | −8.2 | No. It replaces a library, and mostly speeds up the stand-in's timers. |
| Prefetch a payload before sealing it | −0.3 shared, +1.0 own | +0.9, +0.4 | No |
| Prefetch the destination of a decryption; decrypt in the cache and copy | 0.0; +0.1 | | No |
| Give evicted buffers to outputs, and recent ones to inputs | +0.1 | | No |
| Acknowledge as soon as the second frame is emitted | −0.2 | +2.2 | No |
| Share a write to a worker up to 110 KB | | +0.6, −0.8 | No |
| 256 substreams for each connection, in whole runs | | +2.3 and −2.1 | No |
| No `rep movsb` in `memcpy` (`x86_rep_movsb_threshold`), in whole runs | | +0.3 own, +0.7 shared | No. A copy to 5 or 16 bytes past the source's offset in a page takes 4.2 µs instead of 0.2 there, but that case seems rare. |
| Batches 1 ms longer | | −0.6 shared, −0.3 own | No |

Linking mimalloc had silently taken the relay's heap off huge pages, because `GLIBC_TUNABLES` does not apply to it. The figures above, except the first table and those with the layer alone, are with mimalloc, which has since been removed.

## Where the rest goes

Shares of a relay's samples on Emerald Rapids, with the layer alone:

| | A gateway's connections | Own connections | A viewer |
| --- | --- | --- | --- |
| Kernel | 40% | 46% | 61% |
| Of that, waking the receiver; zeroing the pages of a `send` | 6%; 6% | 10%; 7% | 8%; 9% |
| AES-GCM | 18% | 11% | 10% |
| libssl, libcrypto and libc, which is mostly copies | 9% | 18% | 18% |
| CRC-32 and XXH3 | 6% | 5% | |
| Relay code | 23% | 18% | 10% |

A phone's connection costs a read for each frame, half an acknowledgment, and libssl. The acknowledgment cannot be rarer while a hedge must start within 68 ms. Without libssl that row met the relay's limit in the earlier series on Zen 3, but
a client without a certificate must talk only to a well-kept library.

## Faults

With shared connections and a gateway's certificate, on 32 cores, one run each, during which the host withheld 55 s of CPU time: `stalling_relays` passed with 171 blanks per million. **`relay_silent` failed with 4,320**, a blank run of 1.8 s and a p99 of 91 ms.
That is not traced. It had no blank with 200 real streams, or with 800 simulated ones. The load's threads read only 256 KiB from a connection at a time, as a node does; a gateway now reads 4 MiB, as a client does.
The final code then passed `relay_silent` without a blank, once with the certificate and once without, at under 0.1% steal.

## Wrong guesses

- I blamed OpenSSL's cipher and `rep movsb` for Zen 3's 1.15. A profile then showed my own staging copy: GCC 12 compiles `std::ranges::copy` from constant bytes to a loop over single bytes, about 6 µs for a frame.
  The switched experiment had used `memcpy`, and I had not profiled the code that replaced it.
- The same profile showed one thread on libssl. Per-thread copies of the TLS context had been added without the callback that captures the secrets, and the fallback was silent. A test now covers it.
- I expected the cold buffer of each frame to matter, and tried three ways to move that miss. It must be paid once, wherever that is.
- I blamed a delayed TCP acknowledgment for the higher delay in the viewers' runs: a p99 of 70 ms against 39 on Zen 3. Without it the median was still either 19 or 39 ms. That delay is of one subscriber, so I infer that it shows its position among the 1,000.

## Left to do

- `src/media/codec` copies compressed packets with `std::ranges::copy` too.
- `bench` should report the delay of all viewers.
