# A direct force-black vanished with its relays

- **Found by** an independent model test of suspected faults.
- **Symptom.** `force-black` succeeded without controllers, all relays were replaced with empty disks, and the controllers returned. The creator
  was visible in 122 of 122 frames, and `status` said healthy.
- **Cause.** The relays had the only copies, and a controller admitted new relays after `max_outage_ms`. That timeout ends leases, but says
  nothing about overrides.
- **Fix.** No program can bring the override back, so the cluster stays black and says why. The timeout admits new relays only after `admin forget-relays`, or if a
  majority of controllers grants them leases. Without the latter, a controller that was down during a replacement of all relays would wait forever.
- **A first fix that failed** also accepted a crash that the controller had seen, because a crashed relay makes every direct `force-black` fail. An independent model
  test lost the override behind a firewall that resets connections. Telling a FIN from a reset would only move the fault to a TCP proxy: nothing that a controller receives proves a crash.

| Rejected, on paper | Why |
| --- | --- |
| The command keeps a copy, and later commands repeat it | Nothing repeats it unless somebody uses the same host in time. |
| The command leaves a process that repeats it | That ends with its container or host, and outlives its token. |
| A lasting alarm when relays join by timeout | The creator is visible meanwhile. |

- **Cost.** If all relays crash and lose their disks, the outage lasts until an administrator acts, instead of 180 s, even if nobody used `force-black`. A single relay
  without a persistent disk needs one after each crash. One field in `LeaseRequest`, one route and one command. New relays of an earlier release still join by timeout.
- **Why the 180 s stay.** For that long, the earlier relays may run behind a partition and confirm a direct `force-black` that the new ones lack. For the same reason
  that command exits with 1 if a listed relay has crashed.
- **Tests.** `LostRelayTest`, and the regression case `direct_force_black_lost`, also with `--outage=partition`. Their controls used to require that a crash needs no administrator, and now run the command.
  The simulator's administrator gives up lost relays at the time at which it already gave up the override.
