# One set of limits for every listener

## Problem

| Input to 0.2.0 | Effect |
| --- | --- |
| One HTTPS connection without a token pipelines requests, or sends a chunk-size line without an end | 900 MiB in 4 s, on every role |
| 300 connections send requests without a token to two controllers for 4 s | Every stream was black until 24 to 32 s afterwards |

The causes were of one kind. libevent's HTTP server read without limit while it held a request. The wire protocol read
up to 256 KiB from every readable connection in each iteration, which is 15,000 small requests, so an iteration of a
flooded controller took seconds. Each port had its own partial limits, and nothing bounded a total.

## Options

| Option | Verdict |
| --- | --- |
| Watermarks and a second parser in front of libevent's HTTP server | It also lets a HEAD body or a second `Content-Length` start another request, and offers no hook for either. Not built. |
| llhttp | Debian 12 has no C package of it. Its predecessor http-parser is packaged, but no longer maintained. |
| **Boost.Beast's parser, on the wire protocol's transport** | Chosen. Header-only, with no I/O of its own, so TLS, scheduling, budgets and revocation exist once. |
| A request rate for each connection | The total still grows with the number of connections, and a legitimate surge after a failover is throttled on an idle node. Not built. |
| A thread for clients | Every request needs the controller's state, so the queue would only move. Not built. |
| Round robin within a time budget | A new client waits for one turn of every flooder. |
| **Start-time fair queueing within a time budget** | Chosen: 40 lines. A client that has used little goes ahead of every backlogged one. |

Beast applies its header limit to each call, and none to a chunk's size line or the trailer, so `RequestReader` bounds the
unparsed bytes itself.

## Design

- **Time.** Nodes and publishers are read first. Everything else takes turns of 100 µs within 1 ms of each iteration. A
  publisher's turn ends after 1 ms, because one-byte TLS records would bypass the relay's limit on messages.
- **Idle time.** Work for anonymous peers counts as idle. Otherwise a flood would make a relay report overload, and the
  controller would shed streams that were being served on time.
- **Memory.** Two budgets, so that neither class can evict the other. At the memory limit the largest connection goes. At
  the connection limit the oldest anonymous one goes, which has had its time to show a token, but the newest
  authenticated one, because established streams come first.
- **Backpressure.** An anonymous client that does not read is not read. `TCP_NOTSENT_LOWAT` keeps the kernel from holding
  megabytes in its place.

My first plan had no notion of authentication in the transport, only of publishers. It fails for subscribers: they are
old, and may have long queues, so they would be the first to be evicted by a flood. Hence `mark_authenticated()`.

Handshakes keep their own queue. Under fair queueing the second step of a handshake would wait behind every new first
step, and none would finish.

## Results

| Input | Now |
| --- | --- |
| Pipelining or an endless chunk size, 1 to 8 connections, 1 GiB cap | At most 1 MiB more memory |
| 1,201 MiB of requests on 300 connections to two controllers | 0 of 5,892 frames black; p99 delay 15 ms during the flood |

`test_listener_limits.py` runs eight kinds of input against the four roles. With 0.2.0, its wire protocol test blanks frames.

## Names

libcurl 7.88 joins its resolver thread when a call is cancelled, which blocked a controller for 9 s. It now never resolves:
the loop's own resolver passes it the addresses. That alone would still fail every call to the store during a DNS outage,
so a known name is answered from its last result and refreshed in the background. The cost is that the first attempt after
a node has moved uses its old address.

## Revocation

All nodes of a role shared one certificate, so revoking one needed certificates for single nodes first. The list is a
standard CRL inside `ca.crt`, because that file already reaches every node and client and is reloaded on SIGHUP; OpenSSL and
Python load such a file unchanged. A list in the store would reach relays sooner, but only while controllers run, and a
revocation must not depend on them. Peers are verified again within the handshakes' time budget, since a controller has
thousands. libcurl cannot verify an open connection again, so its connections are dropped when `ca.crt` changes.

## Arrival times

TCP reports one timestamp for each read, that of its newest segment, and the kernel overwrites it when it merges queued
segments. Reading record by record would therefore not recover each message's time after a pause, and
`Message::arrival_time` is documented as an upper bound. The first version used `SO_TIMESTAMPING`. The test for processors
without AES-NI showed that QEMU's user mode refuses that option; `SO_TIMESTAMP` gives the same software timestamps.
