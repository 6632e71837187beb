# One certificate was both witnesses

**Found by** an independent model test that followed earlier leads. One host ran two workers with one node certificate,
two declared domains and a faulty plugin that was faster than the others. The stranger was visible in 420 of 420 frames.

**Cause.** The verifiers compared the domains of the workers' own `WorkerHello` messages, which nothing authenticated.

**Fix.** `keys export --node --failure-domain` puts the domain in the certificate. A certificate without a domain keeps
the first one declared with it at each relay, [while it stays connected](renamed-failure-domain-blanks-streams.md). With `witness` and `regions`, a relay does not use a worker whose declared
domain differs from that of the certificate on the connection that would carry its results. `up`, `bench` and the pilot
issue a certificate to each worker, which `worker --certificate` selects. The first version moved such a worker to its
certificate's domain, which [leaked](shared-certificate-splits-failure-domain.md).

**Rejected, without building them.** Using the serial number as the domain would turn two hosts of one rack into two
domains. Applying the rule with `checker` would take workers from clusters with a shared certificate, where no result
confirms another.

**Cost.** A `witness` or video cluster whose workers share `worker.crt` is one domain, and black, until its hosts have
their own certificates. A host with two valid certificates can still be two domains, which is how `up` and the pilot
work on one machine. Relays' domains stay declared, because no result depends on them. The frame path is unchanged.

**Tests.** `tests/regressions/security/one_certificate_is_both_witnesses.py`, whose correct workers now have their own
certificates: no leak, and the other creators' streams are visible.
`test_workers_with_one_certificate_never_confirm_each_other` covers a certificate that names a domain.
