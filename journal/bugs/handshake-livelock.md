# Handshakes made no progress while 6,000 clients retried

Found by an independent model test of a reconnect storm, with three controllers on one core.

## Cause

A listener started the oldest of its 1,024 pending handshakes first, and evicted the oldest after 3 s. Below 340 handshakes a second, each was evicted just after its expensive step.
The kernel's backlog then filled with connections whose clients had given up.

## Fix

The newest handshake starts first. The wait that leads to an eviction includes the time in the backlog, so the backlog drains, and it begins again once the server has answered.

`tests/regressions/admission/reconnect_storm.py --seconds=45`, alone on 32 cores, three runs each:

| | Unanswered clients | Answers in each 5 s, first run | Longest wait of a new subscriber |
| --- | --- | --- | --- |
| c7dc7ce | 4,138; 3,762; 4,049 | 1,058, 571, 233, then none | 60 s |
| 188810e | 0; 0; 0 | 972, 943, 1,125, 1,228, 1,363, 369 | 24 s |

I did not measure the two parts separately.

## Cost

Clients are not served in order. After a pause of 3 to 7 s with 3,000 waiting connections, a node resets 46 to 63% of them, against 2 to 4% before. Every client of the project retries.

Tests: that case, and `HandshakeTest.BacklogOfSilentPeersDelaysANewConnectionOnlyOnce`.
