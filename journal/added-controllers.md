# Added controllers acknowledged writes that no relay had applied

**Found** by an independent model test of the leases. While a cluster grew from one controller to three, a deletion and a `force-black`
succeeded, and 150 of 150 later frames showed the face.

**Cause.** Each node computed its majority from its own configuration, so the relays used {0} and the writers {1, 2}.

**Fix.** The store has the number of controllers, and a controller with another one is refused until `deployment_id` changes, which requires
stopped relays. A relay whose majority is too small gets no lease. Requiring both majorities during a rolling change would be a new feature,
and was not built.

**Cost.** Changing the number takes an outage. It is enforced from the first start of an upgraded controller on.

**Test.** `RegistryTest.AnotherControllerCountNeedsANewDeploymentId`, `RelayThatKnowsTooFewControllersGetsNoLease`, and the case
`added_controllers_acknowledge_without_relays`.
