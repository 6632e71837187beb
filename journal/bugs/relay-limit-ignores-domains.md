# A relay's limit misread its workers' utilization

Without controllers, a relay sheds by the share of busy slots that its results report. That mean was wrong in two ways.

## An idle domain hid a full one

- **Found by** an independent model test of the frame path.
- **Symptom.** With `witness`, two domains and two of one domain's three workers lost, half of all frames were black on every stream, and nothing was shed.
- **Cause.** Half of the results came from the idle domain, so the mean stayed under 85%.
- **Fix.** If a frame needs two domains, the least busy one is left out. The oldest streams then lose no frame.
- **Test.** The regression case `relay_ignores_overloaded_domain`.

## Other relays' load kept a stream shed

- **Found by** the simulator's check of the recovery after an outage of the pool, in about 1 of 300 seeds.
- **Symptom.** A stream that fitted stayed black for up to 24 s.
- **Cause.** To predict the utilization at a higher limit, the relay multiplied all of it by its own growth, also the part of other relays. With one small stream kept, the limit rose by only 2% a second.
- **Fix.** Only the share of the relay's own attempts grows.
- **Cost.** Relays that raise their limits together overshoot more. A queue at the workers then lowers the limits again.
- **Test.** `LoadOfOtherRelaysDoesNotDelayAStreamThatFits`.
