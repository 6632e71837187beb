# Admission ignored failure domains

- **Found by** an independent model test of the frame path, and one of the operator's tools.
- **Symptom.** With `witness` and domains of 2 and 1 workers, 14 to 21% of the frames were black. With one domain, streams were admitted and entirely black.
- **Cause.** All slots were divided by the quorum, but each frame needs a result from outside the largest domain.
- **Fix.** Rule 3 of [capacity-of-each-worker.md](../capacity-of-each-worker.md). Each domain's members stand for its share of the directory, because a subset has only about that share. A third result could run in the largest domain, so the rule is conservative for a quorum of 3.
- **Tests.** `witness_unequal_domains_over_admission`, `DomainBalance`.
