# `up` failed if a relay was drained

Found by an independent model test of suspected bugs. A drain outlasts a restart, and `up` waited 180 s for that relay's `/readyz` and then stopped the working cluster.

A relay with a drain override now answers `/readyz` with `draining`, as it does after SIGTERM, and `up` accepts that. The status is still 503. The fix has no cost.

Test: `tests/regressions/placement/up_fails_with_drained_relay.py`.
