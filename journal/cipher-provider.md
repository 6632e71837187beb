# The VAES cipher on Debian 12

## Problem

Debian 12's OpenSSL 3.0 has no VAES code. On an Intel Emerald Rapids VM, libcrypto was 24% of a relay's samples, and a frame is
encrypted or decrypted six times between its publisher and its subscriber. [tls-records.md](tls-records.md) had removed our own record layer, and
with it the fast cipher.

## Options

| Option | Verdict |
| --- | --- |
| conda-forge's OpenSSL 3.6, shipped in the packages | Not built. It has the system's soname, so libcurl and libav would use it too. Users without `micromamba` would get a slower build, and each OpenSSL advisory would need a new package from us. |
| AWS-LC, BoringSSL, wolfSSL | conda-forge had none of them here. Debian 12's BoringSSL (Android 13) and wolfSSL 5.5 are from 2022, and would be a second TLS library beside libcurl's. Not measured. |
| Our record layer between nodes | Not allowed unless no library comes within 10%, and libssl does: see below. |
| **An OpenSSL provider over Debian's libIPSec_MB** | Chosen. libssl keeps the handshake, the framing, the nonces and the key updates. Both libraries get Debian's updates, no compiler flag changes, and HAProxy and nginx can load the same provider. |

The earlier entry rejected the provider as "our own cryptographic glue in front of clients". What changed my mind is its size and its inputs.
It parses nothing from a peer. It holds a key, a nonce and a tag, makes one library call for each record, and compares the tag in constant time.

- It supports only the calls of TLS 1.3. Content in two pieces, a second message under one nonce, a short tag, or a decryption without a tag all fail.
- It is in a private `OSSL_LIB_CTX`. In the default context, a fetch without a property query could select it for libcurl or for the application, and
  their TLS 1.2 would fail. The price is 2.5 ms at start-up, and that providers configured in `openssl.cnf` do not apply to these connections.
- It offers nothing without VAES and AVX-512, so the crash on a processor without AES-NI cannot return. `test_old_processor.py` still passes.
- The tests compare it with OpenSSL's cipher at every record size, and flip each bit of a nonce, header, ciphertext and tag. They also passed with OpenSSL 3.6.5.

A handshake costs the same: 203 and 205 µs for the server, and 545 and 544 for the client, as medians of 500.

## What it gains

`record_cost` on Emerald Rapids, µs to seal and to open in the CPU cache:

| Records | 700 bytes | 12,556 bytes |
| --- | --- | --- |
| Own, with OpenSSL 3.0's cipher | 0.76, 0.59 | 2.57, 2.49 |
| libssl 3.0 with the provider | 1.16, 0.92 | 2.76, 2.26 |
| Own, with libIPSec_MB | 0.19, 0.13 | 1.04, 0.98 |

In a relay, libcrypto's 24% of the samples became 9% in libIPSec_MB and 3% in libcrypto. [frame-path-floor.md](frame-path-floor.md) has the whole runs.

**It gains nothing on Zen 3**, which has VAES without AVX-512: 69 to 88 µs with the provider loaded, and 78 to 92 with it disabled, for the same cipher code.
libIPSec_MB 1.3 has no 256-bit VAES path, and OpenSSL 3.5 was no faster there in the earlier entry.

## libssl is within 10% of a record layer

With shared connections, libssl, libcrypto, their allocations and the three copies that a record layer avoids were 12.8% of a relay's samples. The
[buffer cache](frame-path-floor.md#each-change-by-itself) removed 2.4 of those. The links to workers carry a third of the bytes, and a gateway's link another third, so a
layer between nodes would save 4 to 7%. That is an estimate from the profile; I did not build it again.

## Left to do

- libIPSec_MB writes one global error variable on each call. Event loops on different cores share that cache line; the cost is not measured.
- Later releases of libIPSec_MB may cover processors with 256-bit VAES. The feature test in `find_library_functions()` would then have to widen.

The provider now serves every processor with AES-NI, and the estimate about a record layer was too low: see [node-record-layer.md](node-record-layer.md).
