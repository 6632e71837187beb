# The frame path at the target's shape

The fourth round of tuning, after [batch-length.md](batch-length.md). The earlier rounds tuned one saturated relay. At the
target a relay has 200 streams and is a third busy, so its batches were short and almost every frame paid for its own packets.

**The goal, half the CPU time per frame of 0.2.0 at its own shape, is missed.** [Results](#results) has the figures.

## Method

`bench/measure_relay.py` with 200 streams for each relay, and about 400 frames/s for each worker. Unless a row says otherwise,
the machine is a Zen 5 whose other cores compiled and tested, at load averages of 20 to 110. Whole runs there differ by 30%,
so small effects were measured as in the last round: a temporary patch switched each change at random every 100 ms, and the
logarithm of the cost was regressed on the switches. Events are from `perf stat -p RELAY_PIDS -e
raw_syscalls:sys_enter,net:net_dev_xmit,sched:sched_waking`; on loopback, packets include the acknowledgments that a send
causes.

## Events per frame

| | 0.75 ms batches, whole results, 62 workers | 3.75 ms batches, 64 workers | Final: also patches and 33 workers |
| --- | --- | --- | --- |
| System calls | 4.6 | 2.9 | 2.9 |
| Sends; receives | 1.72; 1.98 | 1.01; 1.74 | 0.88; 1.66 |
| Packets | 2.00 | 1.43 | 1.33 |
| Wake-ups of other threads | 1.13 | 0.62 | 0.50 |
| Sleeps of the relay | 0.19 | 0.05 | 0.05 |

Patches shrink the bytes of a result and remove no event. A worker finishes its frames at random times, so two results
rarely share a packet or a read.

## Each change by itself

| Change | Relay CPU per frame | Kept |
| --- | --- | --- |
| Batches of 2 ms instead of 0.75 | −8.2 ± 0.9% | |
| Of 3.75 ms | −16.2 ± 0.9% | Yes, from 20% of a core. The median delay rises by about 5 ms. |
| Of 5.5 ms | −20.3 ± 0.9%; in the final code −4.4 ± 0.4% against 3.75 | No; `coalescing_interval_ms = 2.5` selects it |
| Of 8 ms | −24.5 ± 0.9% | No: each millisecond is paid twice in delay, and the limit at full scale is a p99 of 60 ms |
| A worker reads at its next timer if that is due within 3 ms | 51.8 and 50.7 µs against 64.7 and 58.6, in alternating whole runs. The worker: 93 and 98 against 99 and 102. | Yes |
| Patch results | 65.5 against 70.4 µs, and 68.3 against 73.0, on an idle machine | Yes |
| libssl instead of our record layer | A cost: [tls-records.md](tls-records.md#settled-libssl-alone) | Yes |
| Remove the working sets (prefetch hints) | +5.4 ± 0.4% in the final code; +1.8% and +1.1% for the two halves before patches | No: they still save CPU time |
| Prefetch the destination of a decryption | +1.1 ± 0.4% | No |
| Prefetch libssl's session object | −0.7 ± 0.4% | No |
| Prefetch the next payload before `SSL_write` | 0.0 ± 0.4% | No |
| Share a write up to a load of 1.7; with a cost factor of 0.15 | −0.6 ± 0.4%; 0.0 ± 0.5% | No |
| No flush between reading workers and publishers; write at once from 224 KiB | +0.1 and −0.1 ± 0.5% | No |

Most of the worker's change accrues to the relay, which no longer interrupts a sleeping core. That part exists only on
loopback, and only the stand-in, whose jobs end on timers, can use it. I had expected the worker itself to save a quarter;
it saved about 5%. Batching a worker like a relay was not built, because it would hold each slot 1.5 ms longer.

## Roofline

A profile of the final code at 56.5 µs per frame with OpenSSL 3.6.5:

| Part | µs | Floor | Why |
| --- | --- | --- | --- |
| `send` | 18.0, of which 8.1 wake the receivers | 18 | 0.33 acknowledgments are set by the failover time; writes to workers by their 8 slots |
| `recvmsg` | 7.4 | 7 | One for each frame, and 0.66 for results |
| Polling, sleeping and other kernel time | 4.6 | 4 | |
| libssl and libcrypto | 9.8 | 7.8 | `record_cost`: three frames, one patch and a third of an acknowledgment, with their copies |
| Copies, comparisons and `malloc` | 6.0 | 2.5 | Applying a patch reads the cold input once |
| CRC-32 and XXH3 | 1.3 | 1.3 | |
| Relay code, and the rest | 9.4 | 4 | No function has more than 1% |
| Sum | 56.5 | 45 | |

A forwarder without TLS or checks (`io_backends 200 4`, whole results) cost 41, 42 and 50 µs on the same machine, and 45, 47
and 47 with io_uring. So half of 0.2.0's cost is at or below the floor of this design on loopback. What remains is fewer
events: longer batches, rarer acknowledgments or workers with more slots, each of which costs delay or failover time.

**My wrong guess** was that the 1,650 connections were most of 0.2.0's cost. A relay paid for one send and one wake-up for
each frame whether it had 60 connections or 1,650, until its batches were long enough to hold two frames for one worker.

## Results

A 32-core machine that ran nothing else; 4 relays of 200 streams, with 1,650 workers for 0.2.0 and 64 for this version, which
also writes the audit log. 0.2.0 sends 620 canaries a second from each relay here, against about 22 at the target, which
favors this version. µs per frame with OpenSSL 3.0 and 3.6:

| Round | 0.2.0 | This version | Comment |
| --- | --- | --- | --- |
| 1 | 73, 151 | 98, 100 | Invalid: the host withheld most of the CPU time, and every run had blanks |
| 2 | 144, 116 | 121, 117 | The same |
| 3 | **94.0, 87.8** | **72.2, 69.3** | No steal and no blank; p99 28 against 35 ms |

Alternating runs on 16 cores of the Zen 5 machine, once it was quieter. No run had a blank or wrong frame.

| Load for each relay | OpenSSL | Earlier version, µs per frame | This version | Ratio of the medians |
| --- | --- | --- | --- | --- |
| 200 streams, 2 relays; 1,650 workers against 33 | 3.0 | 0.2.0: 98.1, 98.8, 98.9 | 66.9, 70.2, 70.8 | **0.71** |
| 200 streams, 1 relay; 45 workers for both | 3.0 | `baseline`: 125.2, 118.6, 130.6 | 82.8, 75.7, 84.0 | **0.66** |
| 500 streams, 1 relay; 41 workers for both | 3.6 | 0.2.0: 40.8, 44.7 | 54.7, 49.4 | **1.22** |

`baseline` with 1,000 workers gave no valid figure, because its monitor fell behind.

**The last row is a regression.** A relay near its limit already had long batches and a small pool, so it gains little from this
round, and it pays for libssl's copies, the audit log and its own canaries. I did not separate these.

The same executable and load cost 45 µs in one short run while the machine was saturated, and 76 to 84 µs when it was quiet. I
suspect that waking a halted virtual CPU costs more than waking a busy one, but did not test it. The percentages under "Each
change by itself" are from the saturated machine.
