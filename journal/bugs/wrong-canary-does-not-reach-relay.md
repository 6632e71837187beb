# A wrong canary did not stop the other relays

**Found by** independent model tests of P3 and of the promise check. The worker was wrong only now and then, so the other relays' own canaries passed.

| Case | Cause | Fix |
| --- | --- | --- |
| A relay is cut off from the controllers and the observer | No path for the verdict | The worker forwards it, because every relay that uses the worker reaches it. |
| The observer has just started | Its [self-test](../canary-self-test.md) needs one correct answer, so its verdict did not bind. | The verdict carries the hash of a canary with fixed seeds. Another relay that computes the same hash stands in for the known answer. |
| The same, and the workers then recover | The deferred verdict had an age of 0, so the pool stayed out for 3.3 s instead of 1.6 s. | It has the age of its canary. |

**Rejected, not built.** A new message type would close the connections of older workers and relays, which ignore an unknown attempt ID. A worker that refuses
frames after a verdict would also refuse the canaries of its readmission. Binding without any test lets one faulty relay empty the pool.

**Cost.** One message for each connection of the worker, for each wrong canary. A relay whose *path* corrupts answers now quarantines workers from its start on, as it did after its first correct canary.

**Still possible.** A worker that does not forward, and a new observer inside a partition. The worker's path carries no hash, so it takes only verdicts that bind every relay.

**Tests.** `wrong_canary_does_not_reach_relay.py`, `deferred_verdict_extends_quarantine.py`, and `VerdictTest`. `WrongCanaryBeforeTheRelaysFirstCorrectOneBinds` required the delay, and now forbids it.
