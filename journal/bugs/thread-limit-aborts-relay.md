# A relay aborted if it could not start a thread

**Found by** an independent model test of the guards. With `RLIMIT_NPROC` reached for 2 s, 4 of 4 relays died with
SIGABRT.

**Cause.** The audit log starts a thread for each sync, and nothing caught the `std::system_error`. The stream-end file,
the relay state file and the resolver had the same mistake.

**Fix.** The audit sync and the stream-end file try again in their next period. The state file reports a failed write,
which its caller repeats. A lookup fails like one without a DNS answer, so known names keep their addresses.

**Rejected, without building them.** Long-lived threads would be idle almost always, and the resolver would need 16 for
each loop.

**Cost.** While the limit lasts, the audit log is not synced and new names do not resolve.

**Tests.** `tests/regressions/operations/thread_limit_aborts_relay.py`, which reaches only the audit sync.
