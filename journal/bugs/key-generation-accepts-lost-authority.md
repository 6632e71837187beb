# `keys generate` called a directory without a CA key complete

**Found** by an independent model test of the keys. Without `node-ca.key` it exited with 0, and `keys revoke` then failed. Without `node-ca.crt` it advised removing the key "to generate a new pair", and then generated none.

**Cause.** It checked pairs only for the roles, and creates authorities only while there is no `ca.crt`.

**Fix.** With a `ca.crt`, a missing file of an authority is an error that says to restore it. The face key is now also written before the ticket key, so that an interrupted first run can be repeated.

**Cost.** An operator who keeps the CA keys elsewhere can no longer run `keys generate` without them.

**Test.** `tests/regressions/security/key_generation_accepts_lost_authority_key.py`.
