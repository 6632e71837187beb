# `status` said `healthy` while no relay reached another

- **Found by** an independent model test of the [evidence for each answer](../evidence-for-answers.md).
- **Symptom.** With all links between relays cut, the verdict was `healthy`, although an outage of the controllers would have blanked every stream after 4 s.
- **Cause.** Only each relay's gauge `face_group_lease` showed it. Other losses of redundancy are `degraded`.
- **Fix.** A relay reports when a group that is large enough has not renewed its lease for a lease's duration, and the verdict names it. It also names relays without a majority of controllers.
- **Cost.** The finding appears about 8 s after the cut. A cluster with one relay has no group, and stays `healthy`.
- **Test.** `tests/regressions/leases/healthy_without_lease_groups.py`.
