# A sound comparison with HAProxy and nginx

## Problem

The first comparison gave a ratio of 2.04 that I could not defend. The relay encrypted with libIPSec_MB and the proxies
with OpenSSL 3.0, and identical proxy runs cost between 63 and 135 µs per frame.

## Why the proxies varied

I sampled each proxy's CPU time and the inter-processor interrupts (IPIs) of the load cores every 0.5 s. There were three
causes, and two of them were faults of the harness that made the proxies look worse.

| Cause | Evidence | Fix |
| --- | --- | --- |
| On loopback a sender pays for waking the receiver, about 17 µs per IPI in this virtual machine. The backend had 4 threads and `wrk` 2, so they slept often. | HAProxy: 0.4 to 0.5 IPIs per frame and 92 to 109 µs. With one thread each: 0.1 IPIs and 77 to 82 µs. | One thread each |
| The warm-up was a fixed time, and TLS handshakes could outlast it. HAProxy also closes idle backend connections once a quarter of its descriptors are in use. | HAProxy at 1,000 connections: 388 to 591 µs after 4.5 s. With both fixes: 69 and 91 µs. | Wait until the backend sees under 1 handshake per 1,000 frames, and fail if the measured time has more; raise the pool ratios |
| The host moves virtual CPUs between its core complexes, and other guests share its caches. | A cache line's round trip between two fixed virtual CPUs is either about 115 or about 450 ns, and changes within a second. One nginx process cost 58 to 108 µs within 4 s. | None from inside the guest: longer runs, alternation and medians |

I tried to prove the third cause by measuring that round trip after each 200 ms slice of a proxy, and found no
correlation in 80 slices. The probe may itself move the CPUs. So the third row is the remaining explanation, not a proven one.

## Tuning the proxies

Whole runs cannot resolve 10%. So all variants ran at once, each with its own backend and `wrk`, and `SIGSTOP` and `SIGCONT`
gave them the core in turns of 200 ms. OpenSSL 3.6.5, 200 connections, a busy machine, 12 turns each:

| Variant | HAProxy, median µs (quartiles) | nginx | Kept |
| --- | --- | --- | --- |
| Backend with 4 threads, `wrk` with 2 | 101 (87 to 113) | 92 (85 to 100) | |
| One thread each | 88 (82 to 102) | 79 (73 to 90) | Yes |
| Edge-triggered polling | 87 (80 to 104) | Its default | No difference |
| HTTP/2 to the backend, so that frames share writes | 102 (95 to 116) | Not supported | No |
| The same with 64 KiB buffers and edge triggering | 98 (80 to 104) | | No |
| 32 (HAProxy) or 16 (nginx) events per poll | 102 (87 to 108) | 84 (79 to 93) | No |
| `proxy_buffering on` | | 86 (79 to 89) | No |
| `proxy_request_buffering off` | | 83 (81 to 87) | No |
| A header buffer of 1 KiB | | 81 (74 to 87) | No |
| Heap on huge pages (a second series, 25 turns) | 94 against 100 | 88 against 94 | Yes |
| 32 connections | 67 (51 to 72) | 59 (52 to 70) | No, see below |

Fewer connections suit a proxy's caches, but 32 connections are not this job: 32 streams would use 6% of the core. The script
measures each proxy with as many connections as the relay has streams, and also with 200, and takes whichever is cheaper.

## One backend or a pool

The relay's load has 8 workers per 100 streams, each a process that sleeps between frames, and the relay pays for waking
them. A proxy with one backend pays almost none of that. With 49 backends HAProxy cost 122 and 138 µs against 103 and 102, and
nginx 94 against 65. The pool is the fairer model of the alternative product, but choosing it after seeing that it favors the
relay would be tuning the benchmark. The script measures both and prints both; its last line uses the cheapest proxy setup.

## The same library

`relay.use_openssl_cipher` makes the relay use OpenSSL for records too. `LD_LIBRARY_PATH` selects the version for all
three programs, and the script compares the `libssl` and `libcrypto` in each one's `/proc/PID/maps`. It measures the system's
OpenSSL 3.0 and then conda-forge's 3.5 or later. The relay still frames its own records while the proxies call `SSL_read` and
`SSL_write`; that is a difference in design, and the cipher code is the same.

The search for the stream count and the measurement are now one loop. A relay run that misses the delay or blank limit
discards all rounds at that count, so a ratio never includes a load that the relay failed. A wrong frame ends the script.

## Results

**The goal of 2.0 is missed, and so is that of 1,000 streams per core.** All runs are on Zen 5; costs are medians in µs.

| Run | OpenSSL | Streams | Relay | Best proxy | Ratio | Against a pool of backends |
| --- | --- | --- | --- | --- | --- | --- |
| `make bench-peers`, 22 other cores busy | 3.6.5 | 600 | 48 | 82 | 1.71 | 1.71 |
| | 3.0.22 | 400 | 63 | 89 | 1.42 | 1.57 |
| `make bench-peers`, after the second round, idle guest | 3.6.5 | 600 | 41 | 56 | 1.39 | 1.75 |
| | 3.0.22 | 400 | 62 | 73 | 1.17 | 1.63 |
| The script with even phases, after the second round, 8 cores | 3.0.22 | 400 | 57 | 72 | 1.27 | 1.63 |
| The same, one round only | 3.6.5 | 600 | 40 | 62 | 1.55 | 1.83 |
| The whole script after [batch-length.md](batch-length.md), 8 cores | 3.6.5 | 500 | 47 | 60 | **1.28** | 1.72 |
| | 3.0.22 | 400 | 60 | 91 | **1.53** | 1.68 |

The relay became a quarter cheaper in the second round and the like-for-like ratio barely moved, because the corrected harness
made the proxies cheaper by about as much. I had expected a quiet machine to help the relay more than the proxies. It was
the reverse. With OpenSSL 3.6.5, 700 streams met the limits in two of five runs.

The first two runs had a flaw: a ramp of exactly 300 frame periods starts 600 streams in two phases, so frames arrive in
bursts. It showed as a p50 of 5.6 ms at half load with no service time, against 1.6 ms with even phases. At full load it
made no difference (41, 41 and 42 µs against 44, 40 and 41). The run of 1.55 ended after one round, when a worker's port was
taken by an outgoing connection on a host whose ephemeral ports overlap those that the cluster picks.
The cluster had assumed Linux's default range; it now reads the host's.

The last comparison is the published one. It ran once, and I had decided to publish it whatever it gave. With OpenSSL 3.6.5 the relay
passed one round at 700 streams (38 µs against 64, which would be 1.68), and failed the second with 70,940 blanks per million. It then
failed at 600 with 128,646, so the ratio is that of 500 streams, where a frame costs more. The host withheld 93 core-seconds in those 20
minutes. The 1.53 with OpenSSL 3.0 is no gain of ours: the relay cost about as much as before, and the proxies more. A trial of the
script on the busy machine, with one round of 2 s at 400 streams, gave 1.25 and 1.13.

## A pool under the same load

The rows "with one backend per worker" above were not the relay's job: `wrk` is closed-loop, and the backends answered at
once. `http_peers` now gives a proxy what the relay gets: 200 connections that each send 30 frames a second whatever happens,
and 45 backend processes with 8 slots and the same log-normal service time. I fixed that shape, a relay's share of the
target, before the first run. Every response is compared with its request. `ratio` keeps its method, and all three programs
now use libssl for records.

**Both goals of 2.0 are missed.** µs per frame on a 32-core machine, one run each, the two OpenSSL versions at once on 16 cores
each:

| Round | OpenSSL | Relay; with whole results | HAProxy, nginx with a pool | `pool_ratio`; whole | Streams | Relay; whole | Cheapest proxy | `ratio`; whole |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Both | 110 and 113, with blanks | | None | | | | None |
| 2 | 3.0 | 93.8; 103.6 | 135.0, 126.4 | 1.35; 1.22 | 400 | 67.7; 60.6 | 70.9 | 1.05; 1.17 |
| 2 | 3.6 | 95.3; 102.0 | 146.7, 126.1 | 1.32; 1.24 | 400 | 57.6; 62.3 | 64.2 | 1.11; 1.03 |
| 3 | 3.0 | 65.5; 70.4 | 122.5, 115.0 | 1.76; 1.63 | 300 | 55.1; 57.4 | 64.3 | 1.17; 1.12 |
| 3 | 3.6 | 68.3; 73.0 | 127.5, 119.2 | 1.74; 1.63 | 500 | 53.9; 59.8 | 63.9 | 1.19; 1.07 |

The host withheld hundreds of core-seconds in rounds 1 and 2, and 3 in round 3. A trial of 2 s on the busy Zen 5 machine gave a
`pool_ratio` of 2.04, and 1.53 with whole results; it is too short to count. Three alternating runs on that machine, once it was
quieter, gave **1.41**, and 1.42 with whole results (OpenSSL 3.6): the relay 63.4, 66.3 and 66.7 µs, with whole results 60.2, 65.9
and 69.5, nginx 92.7, 93.3 and 95.0, and HAProxy 104.0, 105.0 and 114.3.

`ratio` fell from 1.28, although on another machine. The relay gave up its own record layer, and now writes the audit log on
its one core; I did not separate the two. In round 3 it also missed the delay limit at 600 streams with 3.6 and at 400 with
3.0, with a p99 of up to 150 ms. I did not find the cause.
