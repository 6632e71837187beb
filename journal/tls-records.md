# TLS records without SSL_read and SSL_write

**The layer that this entry describes left the product**, as the [last section](#settled-libssl-alone) explains. It [returned between nodes](node-record-layer.md).

## Problem

A profile of the first complete relay on Zen 5 had 31% of its samples in libcrypto, 5% in libssl and 8% in `memmove`.
Each frame is decrypted twice and encrypted twice. Debian 12's OpenSSL 3.0 does not use the VAES instructions, and
`SSL_read` and `SSL_write` add copies and two buffer allocations around each record.

## Options

One record of 12.6 KB in the CPU cache, best of 50 timings, on Zen 5:

| Library | Seal, µs | Open, µs | Seal 16 bytes, µs |
| --- | --- | --- | --- |
| OpenSSL 3.0 | 4.37 | 4.23 | 0.36 |
| OpenSSL 3.5 | 1.15 | 1.12 | 0.17 |
| libIPSec_MB 1.3 (Debian 12) | 0.97 | 0.92 | 0.08 |

| Option | Verdict |
| --- | --- |
| Require OpenSSL 3.5 | The same gain, but operators would run a TLS library without Debian's security updates |
| Kernel TLS | Not in this kernel |
| ChaCha20-Poly1305 | 3.1 against 2.4 GB/s in OpenSSL 3.0; VAES gives 10 or more |
| OpenSSL's CTR and GHASH as two passes | 7.9 and 5.8 GB/s, so 3.4 together; it would mean assembling GCM by hand |
| **OpenSSL's handshake, our record framing, a library's AES-GCM** | Chosen |

The split is the one that kernel TLS makes. OpenSSL hands over the two traffic secrets through its key log callback,
and the `SSL` object is then freed. `RecordLayer` is about 200 lines and contains no cryptographic primitive. It encrypts
straight from a frame's buffer into the socket's scratch area, and decrypts a record into a pooled buffer that a large
message then shares.

I first planned to decrypt the 8-byte header, and then the body straight into its own buffer. That would allocate memory
on the word of a header whose tag is not checked yet. Decrypting whole records avoids it, and the copy that it costs for
some messages turned out not to be measurable (60.5 against 61.4 µs per frame).

## Risk

This is security-critical code that a library normally provides. Its tests run it against an unmodified OpenSSL peer:
every size from 1 to 1,599 bytes and around the record limit, key updates in both directions, padding, session tickets,
close notifications, a replay, and a flipped bit or a truncation at every offset. A fuzz target covers its parsers.
It updates its key after 2^23 records. It sends no alert when a record is invalid; it only closes the connection.

## Review against RFC 8446

A second reader, a model that had not written the code, compared it line by line with sections 4.6, 5, 6 and 7. No way
to read or forge traffic was found. These defects were, and each is fixed:

| Defect | Effect | Fix | Test |
| --- | --- | --- | --- |
| Any application record, even an empty one, reset the limit of 32 consecutive KeyUpdates | A client without a token could put 9,400 updates into one 256 KiB read. At a measured 8.3 µs each, that blocks the loop for 79 ms, and P2 fails for every stream on it. | 8 updates per read, and 32 consecutive records without data | `LimitsKeyUpdatesPerReadDespiteInterleavedData`, `LimitsConsecutiveRecordsWithoutDataAcrossReads` |
| A server accepted NewSessionTicket (4.6.1) | 4,096 empty tickets in a record, each erased from the front of a string: quadratic work | Only a client accepts them | `OnlyAClientAcceptsSessionTickets` |
| The sequence number 0 relied on a setting in another module | Had anyone enabled tickets there, OpenSSL and the record layer would have used the same key and nonce | `TlsHandshake` disables tickets and read-ahead itself | `UsesNoNonceOfOpenSslAndObeysMaxFragmentLength` |
| OpenSSL accepts `max_fragment_length`, and the record layer ignored it | A client that asked for it received records that it must refuse | The limit is handed over | The same |
| `user_canceled` was an error (6.1) | An orderly close counted as a failure and discarded queued output | Ignored | `UserCanceledBeforeCloseNotifyIsAnOrderlyClose` |
| A worker gave a plugin a pooled output buffer that still held an earlier raw frame | Two witnesses see the same earlier frames, so a plugin that skipped a tile could make both return the same raw tile | The buffer is zeroed for every plugin | `TilesThatAPluginLeavesUnwrittenHoldNoEarlierFrame` |
| The IV, the GCM context and one temporary copy of an updated secret were not wiped | Key material in freed memory | Wiped | None |
| A send that failed locally left the socket open | The peer waited for output that never came | `shutdown` | None |

My first idea for the first defect, to reset the limit only on non-empty data, does not work: one byte per 32 updates
costs an attacker nothing. A limit per byte of data would close an idle connection whose peer updates on a timer.

Checked and correct:

| Topic | Finding |
| --- | --- |
| Nonces (5.3) | The IV XOR a 64-bit counter, taken before each use and reset only with a new key. `TrafficKey` cannot be copied. Ciphertext that the kernel refuses is kept, never sealed again. |
| Key updates (4.6.3, 7.2) | Sent under the old key, before the next data; must end their record; a request is answered once. 2^23 records per key is below the limit of 5.5. |
| Hand-over | Bytes after Finished go to the record layer; nothing stays in OpenSSL. The key log callback only copies the two secrets, and no code writes them. |
| Lengths and types (5.1, 5.2, 5.4) | The length is checked before any allocation. All-zero records, empty handshake records, ChangeCipherSpec and data inside a handshake message are refused (`record_limits_test.cpp`). |
| Unauthenticated plaintext | It is written to a private buffer that is released unread. The tag comparison is constant-time, and the first failure closes the connection. |
| Shared memory | The scratch areas hold only ciphertext. A message is a slice of exactly its own bytes, and is delivered only when complete. Every other `Buffer::allocate` is fully overwritten. |
| Truncation | The end of the stream without `close_notify` is treated like one with it. That is safe here: no partial message is delivered, and a stream's end is a message. |

Two deviations remain. An invalid record closes the connection without the alert that 5.2 requires. Pooled buffers are
not wiped when released, so raw frames stay in the process's memory until they are overwritten.

## What each part gains

Zen 3, 250 streams, no coalescing, µs per frame in three runs:

| Variant | µs per frame |
| --- | --- |
| `baseline`, OpenSSL 3.0 | 94, 112, 114 |
| `baseline`, OpenSSL 3.5 | 100, 103, 108 |
| Own records with OpenSSL 3.0's cipher (and every other change since `baseline`) | 85, 85, 91 |
| Own records with libIPSec_MB | 80, 85, 98 |

**On Zen 3 the choice of cipher library gains almost nothing.** I had expected VAES there too, but libIPSec_MB 1.3 uses it
only together with AVX-512, and OpenSSL 3.5 was no faster than it: 3.0 against 3.2 µs per record at best.

On Zen 5 it is the largest single gain. Each at about the largest load that it carries: 46, 47 and 47 µs at 600 streams
with libIPSec_MB, and 69, 71 and 73 µs at 450 streams with OpenSSL 3.0. The microbenchmark explains 15 of those 24 µs; the
rest is probably the smaller batches of the lower load.

A whole-cluster series on Zen 5 for `baseline` and for OpenSSL 3.5 had only four contended cores, and most of its runs
missed the delay limit, so it proves nothing. At 200 streams it gave 81 to 87 µs for `baseline`, and without coalescing
78 to 79 with OpenSSL 3.0's cipher, 73 to 76 with 3.5's and 68 to 78 with libIPSec_MB.

## Consequence for the comparison with proxies

The proxies have the same OpenSSL but cannot use libIPSec_MB. `make bench-peers` therefore measures the relay both ways:
2.04 by default, and 1.34 with OpenSSL's cipher. With an OpenSSL that has VAES the proxies would gain about 14 µs per frame
on Zen 5, and I would expect a ratio near 1.7. [peer-comparison.md](peer-comparison.md) has the later measurement.

## Settled: libssl alone

The table under "What each part gains" never isolated the layer: its rows differ in other changes too. Meanwhile the layer
faced clients without a token, its one review had found eight defects, and libIPSec_MB crashed `publish` on a processor
without AES-NI. So clients and client-facing connections moved to libssl regardless, and the layer was to stay between relay
and worker only if it saved over 15% with OpenSSL 3.5 or later.

`record_cost` (in `bench/record_layer`, with the layer) times one message in the CPU cache. Zen 5, a busy machine, µs to seal
and to open, medians of 20,000:

| Records | Bytes | OpenSSL 3.0.19 | OpenSSL 3.6.5 |
| --- | --- | --- | --- |
| libssl | 12,556 | 3.90, 3.69 | 2.29, 2.04 |
| Own, with OpenSSL's cipher | 12,556 | 4.50, 4.35 | 1.33, 1.23 |
| Own, with libIPSec_MB | 12,556 | 1.45, 1.37 | 1.17, 1.09 |
| libssl | 700 | 0.96, 0.84 | 0.98, 0.83 |
| Own, with libIPSec_MB | 700 | 0.28, 0.19 | 0.22, 0.15 |

A relay seals one frame for a worker and opens one patch. By these figures the layer saves it 1.8 µs with 3.6.5 and 3.1 µs
with 3.0.19. The two are compatible on the wire, so I also ran both at once in one cluster: 4 relays of 200 streams, 64
workers, whole-frame results (which favor the layer), and each relay choosing by the parity of its process ID. Median µs per
frame of each relay:

| OpenSSL | Run | Own layer to workers | libssl | Comment |
| --- | --- | --- | --- | --- |
| 3.6.5 | 1 | 42.6, 47.5, 47.8 | 47.2 | The run had blanks |
| 3.6.5 | 2 | 57.1, 58.3 | 60.1, 60.9 | **4.6% saved** |
| 3.6.5 | 3 | 52.4 | 56.8, 61.9, 62.0 | Unequal loads; 8% against the relay with the nearest load |
| 3.0.19 | 1 | 63.3, 66.2, 66.7 | 80.7 | 18% saved, against one relay |

In two further runs with 3.0.19 all four process IDs had the same parity, so they compared nothing. **With 3.6.5 no run
comes near 15%, and the layer moved to `bench/`.** Users of Debian 12 pay for that: OpenSSL 3.0 has no VAES code, and
libcrypto was 28% of a relay's samples with it and whole-frame results.

[Built later](cipher-provider.md): an OpenSSL provider that gives libssl the AES-GCM of libIPSec_MB. It would recover most of that on Debian 12, but
it again puts our own cryptographic glue in front of clients, to imitate what a newer OpenSSL does.
