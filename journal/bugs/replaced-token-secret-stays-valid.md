# A replaced token secret stayed valid

**Found by** an independent model test of the operator's tools. Three seconds after the documented revocation, the
revoked admin host removed a `force-black`, and the new secret was refused.

**Cause.** Relays and controllers read the token secrets only at their start, and the procedure asked only for SIGHUP.

**Fix.** SIGHUP reads the token secrets again, and the audit seals' key that derives from one of them. Secrets and
certificates are reloaded independently, so an invalid file of one kind does not keep the other.

**Rejected, without building them.** Asking for a restart in the manual would leave the unsafe order of steps silent.

**Cost.** A mutex in each token check. While the nodes have different secrets, some refuse a valid token; open streams
use their stream tokens.

**Tests.** `tests/regressions/security/replaced_token_secret_stays_valid.py`.
