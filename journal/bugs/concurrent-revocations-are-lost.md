# Concurrent revocations were lost

**Found by** an independent model test of the guards. Eight concurrent `keys revoke` commands exited with 0, and two or
three of the certificates were still accepted.

**Cause.** Each command read `ca.crt`, added an entry and replaced the file, without a lock.

**Fix.** `keys generate`, `renew`, `export` and `revoke` lock the key directory.

**Cost.** A command waits for up to 60 s, and then fails with the cause.

**Tests.** `tests/regressions/security/concurrent_revocations_are_lost.py`.
