# The event loop and connections

HTTP has since [moved from libevent's server](listener-limits.md) to the wire protocol's transport.

## Problem

Every role needs timers, framed TLS connections and HTTPS on one thread. A relay has about 2,500 connections, and a
handler may destroy any connection from any callback.

## Decisions

**libevent polls; it does nothing else on the frame path.** It was chosen for evhttp, which lets the HTTPS API share
the loop. Its bufferevents were never tried for frames: they keep two buffer chains per connection and copy into
both. Ciphertext passes through two 256 KiB scratch areas per loop instead, so an idle connection holds no buffer.
libevent costs 1.5% to 2% of a relay's CPU time, nearly all of it cache misses in `evmap_io_active_`. Loops that batch
now watch their sockets' input with their own edge-triggered epoll: see
[cache-misses-and-wake-ups.md](cache-misses-and-wake-ups.md).

**Timers are our own heap on one `timerfd`.** libevent's timers use `CLOCK_MONOTONIC`, but leases need
`CLOCK_BOOTTIME`. Only timers that were due *before* a poll run after it. If the clock were read after the poll, a
process paused between the two would time out workers whose answers are already in its socket buffers, and accuse
them. The price is one more non-blocking poll per timer wake-up.

**The loop owns the socket; the caller owns a handle.** Destroying a `Connection` only detaches it, and the `Channel`
behind it is freed between callbacks. That one rule gives both safe destruction from inside a callback and the
lingering close that delivers a final `Error`. A failed write does not close the channel: the read side does, after
the messages that the peer sent first.

**Two CAs.** The plan was one CA and a subject alternative name that etcd would require of its clients. etcd 3.4's
option for that breaks its JSON gateway, so controllers and stores have their own issuer. Otherwise any worker's
certificate could write faces.

## What was wrong at first

| Guess | What happened | Fix |
| --- | --- | --- |
| 1 ms of handshakes per iteration protects established connections | An overloaded loop has long iterations, so handshakes timed out and restarted, which added load. The system's OpenSSL configuration also preferred P-384, at 1.1 ms per operation against 0.05 ms for X25519. | The budget is a quarter of a long iteration; started handshakes go first; X25519 is preferred |
| Flush once per iteration, at most 1 MiB per connection | Near saturation an iteration produced more than that for an egress connection. Its queue grew, its payloads went cold, and iterations grew longer still. At 600 streams: p99 2,261 ms, 93% blank, egress disconnected as slow. | A queue of 52 KiB is written at once. The next run at 600 streams: p99 39 ms, no blank. |

I had tested that second fix earlier as a cache optimization, seen no gain in CPU time per frame (60.1 against 61.4 µs,
inside the noise), and left it out. Its value only shows in the delay timeline of a run at the edge of saturation.
