# A shared certificate split a failure domain

**Found by** an independent model test of the first fix for
[one-certificate-is-both-witnesses.md](one-certificate-is-both-witnesses.md), before its release. Two faulty workers
were in one domain, and one of them shared `worker.crt` with a worker of another. The stranger was visible in 270 of 270
frames.

**Cause.** That fix moved a worker to its certificate's domain, which made it independent of its true neighbor. It had
been preferred to a refusal because it kept every worker usable.

**Fix.** No domain is replaced. The relay does not use a worker whose declared and certified domains differ, so two
results count as independent only if both kinds of domain differ.

**Rejected, without building them.** Merging the two domains would let one host merge all of them, and blank every
stream.

**Cost.** Such a worker adds no capacity. Which of a shared certificate's domains is used depends on the order of each
relay's connections.

**Tests.** `tests/regressions/security/shared_certificate_splits_failure_domain.py`.
