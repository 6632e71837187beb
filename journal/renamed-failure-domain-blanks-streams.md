# Renaming a failure domain blanks a `witness` cluster

Found by an independent model test of the binding of certificates to domains, which causes it: 90 of 90 frames were black in 2 of 2 runs.

A relay keeps the first domain that was declared with a certificate. Forgetting it when the last connection closes would let one host vote in two domains by reconnecting.
The manual now has the steps: a new domain needs a new certificate. What stays open is that only the relays' logs name the cause, while `status` shows room.

`tests/regressions/renamed_failure_domain_blanks_streams.py` is an expected failure.
