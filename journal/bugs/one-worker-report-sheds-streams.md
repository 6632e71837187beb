# One worker's load report shed every stream

- **Found by** an independent model test of the frame path.
- **Symptom.** One of six workers reported its whole time as a wait. The capacity fell from 1,160 to under 30; in another run it rose from 580 to 128,777.
- **Cause.** A slot time of 0 attracted most frames, and results were the votes for a backlog. Shedding then lowered the throughput that counted as the capacity.
- **Fix.** Rules 1, 2, 5 and 6 of [capacity-of-each-worker.md](../capacity-of-each-worker.md). Worker selection uses the bounded slot time too.
- **Tests.** `one_worker_wait_report_sheds_streams`, `FalseReportOfOneWorkerHardlyChangesTheCapacity`, `BacklogLimitIgnoresTheThroughputOfSheddingAndExpires`.
