# A flapping partition blanked running streams

**Found** by an independent model test of a fix. The controllers were cut off from the relays for 12 s, reconnected for 1 to 1.5 s, and were cut off again. 249 to 266 of the next 360 frames
were black, and none without that fix. If the store was down, any later outage of the controllers had the same result.

**Cause.** Only a group that has ended has a stored expiry. So that a restart would not repeat the wait for lost relays, a controller started an empty group after two leases without a grant.
Its first grants after the partition named that group, and it fenced the old one. A full group needs two serial periods and a write to the store.

**Fix.** That change is reverted: a controller that hears no relay keeps its group. Storing the expiry without ending the group was rejected on paper. A grant needs no store, so it could
outlast the stored expiry, and a restarted controller would then acknowledge a deletion too early.

**Cost.** After the loss of every relay, a restart of the controllers again repeats the wait of writes, for up to 180 s. No stream runs then, so that bug is the smaller one.

**Tests.** The regression case `empty_group_ends_group_leases`. `restart_repeats_wait_for_lost_relays` is an expected failure again, and
`LostRelayTest.RestartsDoNotShortenTheWaitOfWrites` bounds the wait from the last restart instead of from the loss.
