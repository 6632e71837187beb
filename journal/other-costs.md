# Costs besides one relay core

[frame-path-tuning.md](frame-path-tuning.md) is about one relay loop with 12.5 KB frames. This entry is about the rest:
workers, clients, several cores, large pools, other frame sizes and admissions. Unless a section says otherwise, the
machine is an 8-core Zen 5 virtual machine that ran nothing else, and variants ran alternately. Runs of one binary still
differ by up to 10%.

## Workers

A worker cost 103 µs per frame, although its work takes about 6 µs with warm caches. I expected waste in the scheduler.
The profile is flat instead: 45 µs of kernel, and trivial functions such as `Buffer::allocate` at 1.7 µs, which is cache
and TLB misses. A frame takes one `recv`, one `send`, one `timerfd_settime` and about two `epoll_wait`, so there is no
system call to save either.

So I wrote the floor: `bench/frame_path/bare_workers.cpp` forks processes that only receive, decrypt, transform, wait and
send, with no event library, metrics or protocol.

| 12,000 frames/s, µs per frame | Worker | `bare_workers` |
| --- | --- | --- |
| 33 processes | 91 to 109 (six runs) | 73, 86 |
| 4 processes | 66 | |
| The same an hour later | 91, 104, 114 | 86, 86, 93 |
| 1 process | 39 | 40, 40 |
| 25 processes at 9,000 frames/s, with a busy loop on every core | 63 to 77 (six runs) | 66, 69, 69 |

The cost is that of waking a cold process twice per frame, once for the input and once after the service time. The
product's code adds at most a quarter, and nothing once the process is warm or the virtual CPUs never halt. **No change was
kept.**

| Tried | Worker, µs per frame | Without it |
| --- | --- | --- |
| Huge pages for the heap (`glibc.malloc.hugetlb=1`) | 108 | 103 |
| `-flto -fno-plt` | 100, 113, 98 | 105, 105, 103 |
| CUBIC instead of the host's BBR | 105, 119, 101 | 105, 105, 103 |

Not tried: epoll without libevent, which has 8 µs of the profile, because HTTP shares the loop. Reading input only when a
service timer fires would halve the wake-ups, but would tune the product to the stand-in's synthetic wait.

## Load generator

| Change | 12.5 KB, µs per frame | 921 KB | Kept |
| --- | --- | --- | --- |
| Before | 73, 71, 68 | 1,586, 1,619, 1,611 | |
| ISA-L's CRC-32 instead of zlib's | 66, 66, 66 | 1,045, 1,059, 1,104 | Yes |
| Also coalescing its loop at 0.5 ms | 52, 53, 54 | | No |

zlib had 9.7 µs of the profile, but removing it gained 5. The checker now shares a CRC library with the product, though
no code; a unit test compares that library with zlib.

Coalescing also lowered the relay's cost, from 59.5 to 56.4 µs, because frames then arrive in batches. A generator that
flatters what it measures and adds its own delay is worse than one that needs a fifth more CPU.

## Eight cores

The first measurement gave 77% to 87% and no cause. It also had a fault: its 260 workers exceeded the 256 connections
that the benchmark's HTTP client keeps, so reading their counters cost TLS handshakes every second. `measure_scaling.py`
skips those counters and adds three controls. 32-core Zen 3 with one 32 MiB L3 cache, 400 streams per loop:

| Configuration | Relay, µs per frame | Efficiency |
| --- | --- | --- |
| 1 loop, 33 workers | 56.7, 54.7 | 100% |
| 1 loop, 260 workers | 65.4, 65.1 | 85% |
| 8 independent clusters of 1 loop and 33 workers | 73.8, 72.3 | 76% |
| 8 relay processes, 260 workers | 80.9, 74.9 | 72% |
| 1 process with 8 loops, 260 workers | 78.8, 76.3 | 72% |

Eight loops cost what eight processes cost, so shared counters, the allocator and the distribution of connections are not
the cause. Eight clusters that share only the machine already lose 24%, and a pool eight times larger alone loses 15%,
since fewer frames then share a write. The workers and the load run on the same machine, so the controls cannot say how
much of the 24% the relays cause to each other.

These runs precede the relay's prefetching. A repeat after it fell into a period when the host took up to 10 of the cores
away; 1 of its 30 multi-core runs kept the delay limit, so its 91% means nothing. On Zen 5, prefetching left the pool's
effect as it was: 57.4, 58.2 and 58.7 µs with 260 workers against 47.6, 49.9 and 51.7 with 33.

## 3,000 workers

The monitor's handshakes had made the CPU figure invalid. Without them the relay costs 108 to 114 µs per frame in seven
runs at 6,000 frames/s, including the experiments below. The only relay of a cluster also sends all 4,500 canaries a second, so that is 63 µs per dispatch.
Scanning its 3,000 probes every 10 ms takes 10 µs per frame. With 200 relays each has 45 probes, so I left it.

On 8 cores the p99 delay was 50 to 182 ms, and most blanks were late frames that the relay had emitted in time. I guessed
wrong twice:

| Guess | Test | Result |
| --- | --- | --- |
| BBR's pacing holds the egress connection back | CUBIC | p99 182 ms against 114; the egress send queue stayed under 1.3 MB |
| A subscriber reads only 256 KiB per iteration, and falls behind | 16 reads per iteration from nodes, with busy loops on every core | p99 31.9, 31.7, 30.6 against 30.2, 31.2, 32.3 ms |
| The same | With 120 admissions a second instead | 31.5, 29.8, 30.1 against 30.0, 31.2, 30.7 ms |

`schedstat` then showed the generator waiting for a core as long as it ran: 3,000 processes and the controllers use 3.6 of
the other 7 cores, in bursts. That sampler itself took time from the relay, which then shed streams. On 32 cores
the same load has a p99 of 29 to 35 ms and no blank.

Release 0.2.0 ended with these figures, three runs each of `bench/measure_relay.py`. They include the canaries of the whole pool.
The second row also needs `--variant 'BINARY --base-port 7000'`, which selects 6,000 consecutive ports.
[Worker subsets](worker-subsets.md) have since removed a relay's dependence on the pool's size.

| Load | Options | Relay CPU per frame, µs | p99 delay, ms | Memory, MiB |
| --- | --- | --- | --- | --- |
| 1,000 workers | `--streams 199 --workers 1000` | 83, 95, 96 | 28 to 33 | 86 |
| 3,000 workers, on a 32-core Zen 3 | `--streams 200 --workers 3000 --seconds 20` | 103, 112, 124 | 29 to 35 | 95 |

## Large and small frames, and fan-out

| Relay profile, µs | Total | Kernel | Cipher | Checksums and comparison | Copy | Rest |
| --- | --- | --- | --- | --- | --- | --- |
| A 921 KB frame | 1,601 | 859 | 388 | 155 | 76 | 123 |
| A 1 KB frame | 42 | 26 | 2 | | | 14 |
| One of 1,000 viewers | 16.8 | 12.2 | 2.0 | | | 2.6 |

The copy after decryption looked like the gap for large frames. Decrypting a message's middle records straight into its
body took 12 lines and gave 1,772, 1,546 and 1,612 µs against 1,706, 1,578 and 1,766; workers were unchanged too. I read
that as the misses on the cold destination moving into the cipher. It would put unauthenticated bytes into a message
buffer for no measurable gain, so it was dropped.

With 10 such streams the p99 was 40 to 55 ms, and I suspected that a frame needs several reads with a coalescing sleep
between them. Without coalescing it was 59, 54 and 52 ms against 42, 43 and 47. With 11 streams it is 34, 34 and 42: the
ramp starts 10 streams a whole number of frame periods apart, so their frames probably arrive together.

A viewer has its own TLS session, so it costs one encryption and one `send` at least; these are 85% of the profile.

## Streams in phase

The final runs showed a p50 of 4.4 to 5.0 ms and a p99 of 11 ms at half load with no service time, against 1.7 to 2.1 ms
before. The clue was the generator, whose cost had fallen from 62 to 36 µs. The ramp had become 10 s, exactly 300 frame
periods, so all 300 streams published at the same instant. With 301 streams the p50 was 1.6 to 1.7 ms again.

| Relay, µs per frame | In phase | Even phases |
| --- | --- | --- |
| 300 or 301 streams, no service time | 40.5, 41.9, 42.3 | 47.5, 48.3, 46.2 |
| 600 or 601 streams | 43.5, 40.2, 40.5 | 41.0, 41.1, 41.7 |
| 80 or 79 streams of 100 KB | 222, 193, 206 | 253, 237, 240 |
| 200 or 199 streams, 1,000 workers | 80, 86, 88 | 91, 93, 94 |

The bursts flattered every row but the full load. The ramp is now one frame period longer. Earlier sections used a ramp of
4 s, in which round stream counts also shared a few phases; their comparisons had the same load on both sides.

## Admissions

Streams with a mean life of 1 s, 3 relays, one run each:

| Offered per second | p99 admission, ms | Busiest controller, cores | Relays, cores | Clients, cores |
| --- | --- | --- | --- | --- |
| 500 | 8 | 0.20 | 1.4 | 1.9 |
| 1,000 | 17 | 0.22 | 2.2 | 3.2 |
| 1,500 | 518, with 912 refusals and blanks | 0.35 | 2.2 | 3.4 |

The controller is not the limit. A stream costs two TLS handshakes, to its primary and its standby, and the clients' side
of them used up the machine. My first run had one load thread, which saturated at 450 a second. Six more runs at 1,000 a
second had a p99 of 18 to 44 ms in five, and 492 ms with 16% blanks in one, so that rate is at the machine's limit.

## Command line

µs of CPU per frame at 30 frames/s, from `measure_clients.py`:

| Command | Before | After | Cause |
| --- | --- | --- | --- |
| `publish --input -`, 1080p | **14.2, 13.9, 14.9 frames/s** | 30 frames/s | It emptied the 64 KiB pipe, then slept 2 ms. It now watches the descriptor. |
| The same, 720p | 1,982, 2,197, 1,985 | 1,265, 1,378, 1,270 | |
| `publish --input FILE`, 1080p | 1,750, 1,907, 2,041 | 1,495, 1,811, 1,849 | Two copies fewer |
| `subscribe --format y4m`, 720p | 4,380, 4,102, 4,012 | 1,030, 1,012, 906 | A division per sample; now 16 bytes per copy |
| `publish --synthetic`, 720p | 869, 875, 812 | 585, 496, 617 | The background is copied by rows |

Start-up takes about 20 ms, and the dynamic loader leads its profile: the binary needs 60 shared libraries, about half of them
through libcurl. Static linking would give up Debian's security updates, so it stays.

## Figures of release 0.2.0

### One relay

`bench/measure_relay.py` with the options shown produces each row, as three runs. The machine is an 8-core Zen 5,
of which the relay has one core. No frame was wrong, and only the row of 801 streams had blanks, in two runs. Memory
is the median peak resident set, without the kernel's socket buffers.

| Load | Options | Relay CPU per frame, µs | p99 delay, ms | Memory, MiB |
| --- | --- | --- | --- | --- |
| 3,000 frames/s | `--streams 101` | 66, 74, 76 | 27 to 28 | 53 |
| 15,000 frames/s | `--streams 499` | 40, 44, 46 | 28 to 31 | 151 |
| 18,000 frames/s | `--streams 601` | 39, 41, 42 | 31 to 33 | 176 |
| 21,000 frames/s | `--streams 701` | 36, 38, 40 | 32 to 41 | 202 |
| Beyond the limit | `--streams 801` | 36, 37, 39 | 36 to 121 | 245 |
| 9,000 frames/s, no service time | `--streams 300 --service-ms 0` | 40, 43, 50 | 2.1, 2.4, 6.2; p50 1.5 to 1.8 | 109 |
| 1 KB frames | `--streams 601 --frame-bytes 1036` | 32, 33, 34 | 28 to 31 | 52 |
| 100 KB frames | `--streams 79 --frame-bytes 100108` | 186, 220, 239 | 28 to 31 | 169 |
| Raw 720p luma | `--streams 11 --frame-bytes 921612` | 1,448, 1,800, 1,845 | 30 to 49 | 228 |

From 101 to 701 streams, memory grows by 255 KiB per stream. Its 15 retained frames take 210 KiB, which leaves 45 KiB.

In steady state, at 15,000 frames/s, the relay calls `malloc` and its variants about 570 times a second, so not per frame.
A preloaded library counted them.

Cost per frame falls as load rises, because more frames share each system call and wake-up.

### Eight cores

`bench/measure_scaling.py` gives each event loop 400 streams. The workers and the load share the machine, a 32-core
Zen 3. Each configuration ran three times.

| Configuration | Relay CPU per frame, µs | Efficiency | Runs within the limits |
| --- | --- | --- | --- |
| 1 loop, 33 workers | 51, 53, 54 | 100% | 3 of 3 |
| 1 loop, 260 workers | 56, 58, 63 | 90% | 3 of 3 |
| 8 independent clusters of 1 loop and 33 workers | 61, 62, 62 | 85% | 17 of 24 |
| 8 relay processes, 260 workers | 67, 71, 72 | 74% | 1 of 3 |
| **1 process with 8 loops, 260 workers** | **67, 68, 70** | **77%** | 3 of 3 |

Eight loops cost what eight processes cost; the loss comes from the larger pool and the shared machine.

### Workers

A worker's cost is mostly that of waking twice per frame: 83 to 101 µs in the first five rows of
[One relay](#one-relay), and 22 to 37 µs with no service time. For 18,000 frames/s, processes that only receive,
decrypt, transform, wait, encrypt and send took 93 to 98 µs: build the target `bare_workers` and run
`bare_workers 50 18000`.
