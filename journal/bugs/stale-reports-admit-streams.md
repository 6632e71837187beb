# Delayed reports admit streams to a pool without workers

**Open.**

- **Found by** the simulator's check of P5, in seed 14766, 1 of 2,561. It has not been reproduced on real hosts.
- **Symptom.** One of two relays is cut off from the controllers and then paused, and the workers fail. When the partition heals, the leader admits streams for 1.3 s. They are black.
- **Cause.** The healed connection delivers reports from before the failure. A report carries no time, and the leader prefers a relay that has workers to one that has none, until it is silent again.
  A real connection is aborted after 3 s without an acknowledgment, which the simulator lacks, so real reports are at most that old. The test stays within that time.
- **Options.** A report could echo a time of the controller, which is a change of the protocol. Distrusting a relay that was silent would also delay the recovery from every short partition. Neither is built.
- **Test.** `StaleReportTest.ReportsOfAPausedRelayAdmitNoStreamToALostPool` is an expected failure.
