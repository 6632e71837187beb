# A controller that missed a replacement of the relays confirmed nothing for 180 s

**Found** by an independent model test. A controller was stopped while three relays were replaced with SIGTERM. It returned and was ready, a second one stopped, and a deletion took 170.5 s.

**Cause.** Its stored group had only the earlier relays, and it could not tell their departure from a partition.

**Fix.** Each controller stores the last 1,024 relays that have left. One whose fence is blocked reads the others' records, and removes the members that both have as departed (`PeerRosters`).
A departed relay could have returned to this controller alone, so a member now renews a controller's leases only after that controller and a majority have granted it one. That clears the departure in another record first.

Rejected on paper: 503 from `/readyz` during the wait. A rolling restart would pause for 180 s, and after a loss of relays every restarted controller would leave its load balancer, although it serves streams and `status`.

**Cost.** Up to 1,024 identities in each record. If the relays crashed instead of leaving, the wait remains, and `status` names it.

**Tests.** The regression case `returned_controller_confirms_nothing`, and `LostRelayTest.ReturningControllerLearnsOfDeparturesButNotOfCrashes`.
