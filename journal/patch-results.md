# Patch results

## The problem

At the full rate each frame crosses the network four times, which the available hosts cannot carry. A result differs from its
input only in the strangers' tiles and the checksum.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who finds the regions | The worker compares output and input by tile, so plugins of ABI 1 need no change | A plugin callback: a second ABI, and a plugin could report too little |
| Encoding | Byte ranges with literal content. Three strangers take 828 bytes, and the result header 72. | A run of equal bytes would make the stand-in's tiles 9 bytes each. A real blur is not uniform, so benchmarks would understate the traffic. |
| Where it is applied | To a copy, before the verifier, which therefore cannot be less strict | Verifying the regions alone, or patching the input in place: a hedge may still have the input in a send queue, and the checker needs it |
| Overlap, order, empty regions | Rejected | The hash would make them harmless, but each output then has unboundedly many encodings |
| Faults | The injector corrupts the whole output and then encodes it, with a matching hash | Corrupting the patch would test only the hash |

The worker encodes the patch right after the transform, while both frames are in its cache, and releases the input before the
synthetic service time.

## Cost

In a profile of 3 relays at 200 streams each, with 45 workers, the scheduler, the verifier and every `memmove` together were 10% of
relay CPU. `memmove` was 4.7%, and includes the copies of the TLS library. The checker was 0.3% and the CRC 0.9%. The kernel had 52%
and OpenSSL 19%, so no change to verification can gain much.

**The frame's prefetch list stays.** It complicates the path of P1, so I measured it again at this shape, by switching it off for
every second frame inside one relay. Submission and result together took 10.9 to 12.7 µs without it and 9.6 to 10.8 µs with it: a gain of
1.3 to 2.0 µs in each of five windows of 15,000 pairs.
