# Frames that reach a worker late

In this entry the deadline follows the health lease of release 0.2.0. It now follows the relay's
[own last passed canary](relay-owned-health.md).

## Problem

The promise check saw 4 frames reach a worker 2.66 s after it had failed a canary, just as a relay's partition
ended. The health lease stops *dispatch* within 1.5 s, but TCP kept what had been dispatched for up to 30 s. The
simulator could not find this, because its P3 check looked at the time of sending.

## Options

| Option | Outcome |
| --- | --- |
| The worker drops late frames | It already refuses them. But the worker is the party that P3 distrusts, and it has the raw frame by then. |
| Reset a connection whose output is older than the frame deadline, or 400 ms | Not built. A relay that lacks CPU for that long, or a congested path, would reset up to 1,000 connections, and their handshakes and face loads would prolong the overload. |
| Reset on two events: a quarantine arrives, or the lease expires | Not built. It misses a relay that resumes from a pause and writes its queue before any timer runs, and it needs an exception for draining workers. |
| One deadline: the expiry of the lease under which the frame was dispatched, plus 250 ms | Chosen. |

A quarantine that a relay has not heard of began after the report that renewed its lease, so this deadline is at most
1.75 s after it, plus the controller's batch interval. That interval had no upper limit (500 ms at 2,000 relays) and
now has one of 150 ms. A healthy connection has about 1.7 s, so congestion does not trigger it.

It is enforced in three places, each with its own test in `tests/unit/net/delivery_deadline_test.cpp`:

- A timer compares the kernel's unacknowledged bytes with those written after the last frame, and resets the connection
  (`SO_LINGER` of 0) if part of a frame is left. Without the subtraction, a canary in flight would cause resets.
- Each write checks the deadline, because after a pause the write comes before the timer.
- `TCP_USER_TIMEOUT` of 1.5 s stops retransmission while the process is paused.

The frame path gains one virtual call for each attempt and one clock read for each write.

## The injected partition was not a partition

`/debug/partition` only stopped the process from reading and writing. On a partitioned *worker* the kernel kept
acknowledging, so the relay saw its frames delivered and the worker read them afterwards. A worker's sockets to relays
now get a socket filter that drops every packet. The other connections keep the suspension: they carry no raw frames,
and TCP's backoff would make the time of their recovery depend on the length of the partition.

## Evidence

| Test | Before | After |
| --- | --- | --- |
| Real cluster, relay partitioned for 2.5 s: frames delivered afterwards | 3 | 0 |
| The same, worker partitioned | 3 | 0 |
| Simulator with P3 checked at delivery, seeds 1 to 400: failures | 2 (5.1 and 7.1 s) | 0 |

A paused worker still reads, when it resumes, what its host acknowledged during the pause. No sender can withdraw that.
