# Renaming a failure domain blanked a `witness` cluster

- **Found by** an independent model test of the binding of certificates to domains: 90 of 90 frames were black in 2 of 2 runs.
- **Cause.** A relay kept the first domain that was declared with a certificate for as long as it ran, and used no worker that declared another.
- **Fix.** The binding ends 420 ms, three frame deadlines, after the certificate's last accepted connection has closed. No frame can then have results from both
  domains. A refused worker is tried again after 0.5 s, doubling up to 10 s.
- **Rejected.** Ending it with the last connection would let one host vote in two domains by reconnecting.
- **Cost.** A host whose certificate names no domain can change its domain by reconnecting. It could already declare any domain to each relay that started.
- **Tests.** `tests/regressions/admission/renamed_failure_domain_blanks_streams.py`; `one_certificate_is_both_witnesses.py` for the guard.
