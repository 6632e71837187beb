# `audit` took a replacement's log for that of a cut-off relay

**Found** by an independent model test of the audit, in 2 of 2 runs. Three cut-off relays kept emitting a replaced stream, and new relays started elsewhere under their names. `audit` said "no leak", without any record of 90 visible frames.

**Cause.** The controllers' history, the address to query and the coverage are all by name.

**Fix.** A relay reports the ID of a locked file in its state directory. If the ID changes without a graceful stop, the controller records an *overlap* until the earlier relay's leases have certainly ended, and `audit` confirms no period within one.
Keying everything by that ID was rejected: the copies' coverage is stored by name, in archives that must still open.

**Cost.** After a relay crashes and returns without its directory, `audit` confirms nothing for 210 s, even if the copy is complete. A relay of an earlier release reports no ID, so its replacement is not detected.

**Test.** `tests/regressions/audit/audit_confuses_relays_of_one_name.py`.
