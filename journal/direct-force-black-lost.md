# A direct force-black vanished with its relays

- **Found by** an independent model test of suspected faults.
- **Symptom.** `force-black` succeeded without controllers, all relays were replaced with empty disks, and the controllers returned. The creator
  was visible in 122 of 122 frames, and `status` said healthy.
- **Cause.** The relays had the only copies, and a controller admitted new relays after `max_outage_ms`. That timeout ends leases, but says
  nothing about overrides.
- **Fix.** No program can bring the override back, so the cluster stays black and says why. The timeout admits new relays only with evidence
  (`LostRelayGuard`):
  - The controller saw a responsive relay disconnect, and granted nothing afterwards. A crashed relay makes every direct `force-black` fail.
  - Another controller grants the new relay a lease. Without this, a controller that was down during a replacement of all relays would wait forever.
  - An administrator ran `admin forget-relays`.

| Rejected, on paper | Why |
| --- | --- |
| The command keeps a copy, and later commands repeat it | Nothing repeats it unless somebody uses the same host in time. |
| The command leaves a process that repeats it | That ends with its container or host, and outlives its token. |
| A lasting alarm when relays join by timeout | The creator is visible meanwhile. |
| Always wait for an administrator | A single relay without a persistent disk would need one after each crash. |

- **Cost.** If all relays lose their disks while the controllers are down or cut off, the outage lasts until an administrator acts, instead of
  180 s, even if nobody used `force-black`. So it does if every controller restarts during those 180 s. One field in `LeaseRequest`, one route and one command.
- **What remains.** A partition that resets connections looks like a crash. An override can still be lost if such a partition separates
  the relays and the administrator from the controllers, and no relay returns within `max_outage_ms`. New relays of an earlier release join by timeout.
  The expected failure `direct_force_black_lost.py --outage=partition` shows that partition.
- **Tests.** `LostRelayTest`, and the regression case `direct_force_black_lost`. Its control checks that a crash which the controllers saw needs no administrator.
  The simulator's administrator now gives up lost relays at the time at which it already gave up the override.
