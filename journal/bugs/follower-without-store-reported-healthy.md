# The verdict was healthy although no follower reached the store

Found by an independent model test of the operator's tools, in 2 of 2 runs. Both followers answered face requests with 503, and a restart of the leader then left the cluster without one.

Only the leader's probe of the store counted. Each controller now reports the error of its last election round in `/v1/status`, and the leader makes it a finding. The fix has no cost.

`/readyz` of such a controller stays 200 on purpose. It still grants leases and locates streams, and a platform that routes by readiness would otherwise cut the relays off from
every controller in a store outage.

Test: `tests/regressions/operations/follower_without_store_reported_healthy.py`.
