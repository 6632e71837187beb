# On a slow uplink, visible frames were up to 33 s late

- **Found by** an independent model test of the clients: a stream of 369 kB/s on an uplink that falls to 40 kB/s, with a buffer of 2 s.
- **First cause.** A connection that the publisher had left kept sending its queue for up to 10 s, and starved the new one. In C++ that included the connection that was meant to be reset.
- **Second cause.** With that fixed, Python's frames were still 10 s late in 2 of 8 streams. The first latency on the new connection, 3.3 s behind the old queue in the network, became the
  base latency, and a limit starts only after twice that.
- **Fix.** In both clients, the connection to a silent relay is reset 250 ms after a move unless its queue has been delivered. The interval before a limit uses the earlier connection's base latency,
  and a limit on a new connection sends one payload at a time until it has measured the path.
- **What failed.** Keeping the base latency altogether. An independent model test changed from a round trip of 30 ms to 600 ms, which then counted as a queue: 65 to 75% of the frames were black.
  A limit now starts only if the latency grows on the new connection (`longer_path_throttles_publisher.py`).
- **Result.** In 8 streams of each client, the latest visible frame is 3.0 to 3.9 s late, and the latest black one 4.5 to 6.3 s, both in the first seconds.
- **Cost.** A move during a limit drops the frames of two acknowledgments.
- **Open.** After a change from 30 ms to 800 ms, a further model test saw up to 97 black frames about 7 s later (`longer_path_throttles_publisher.py --round_trip=0.8`). Commit c7dc7ce had none.
  The likely cause, from reading: TCP's slow start makes the latency grow for longer than the interval, which still has the old path's latency. Using the new connection's latency would undo the second fix. No other was tried.
- **Tests.** `tests/regressions/delivery/slow_uplink_delay_unbounded.py`, also with `--python`, and `UplinkControllerTest.QueueOfThePreviousConnectionIsNotTakenForThePathsLatency`.
