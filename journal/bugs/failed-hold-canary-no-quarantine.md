# A wrong hold canary quarantined nobody

**Found by** an independent model test of the frame path: up to 141 frames reached the worker over 2 s later.

**Cause.** Such an answer counted as a wrong frame, which only suspends a worker.

**Fix.** The canary is retried on another worker. If that passes, neither the relay nor the creator's face is the cause, and the verdict binds all relays.
The cost is [more quarantines](witness-onset-leak.md) when every worker is sometimes wrong.

**Test.** `tests/regressions/workers/failed_hold_canary_no_quarantine.py` and `OneWrongAnswerQuarantinesItsWorker`.
