# `keys generate` replaced ten files

**Found by** an independent model test of the guards. Without `ca.crt`, the command replaced the key and certificate of
every role, with exit code 0.

**Cause.** A missing bundle was taken for a new CA. The rebuilt bundle also had no revocation list, and a key without
its certificate was replaced too.

**Fix.** The command refuses, before it writes anything, if `ca.crt` is missing beside a role's certificate or a
certificate beside its key. The error says how to restore the file.

**Rejected, without building them.** Rebuilding `ca.crt` with a warning would make revoked nodes valid again.

**Cost.** A first `keys generate` that is killed between a key and its certificate needs that key removed by hand.

**Tests.** `tests/regressions/security/key_generation_replaces_files.py`, and
`KeysTest.GenerationReplacesNoKeyAndDropsNoRevocationList`.
