# Worker zones

## Problem

A zone only steered a publisher to a nearby relay. Workers had no zone, so every relay sent raw frames to workers anywhere. A standby in another zone got them too, as hedges and after a failover.

## Options

| Option | Verdict |
| --- | --- |
| A relay prefers its zone's workers, and falls back to others | Refused: the fallback is the leak. |
| A relay stops using workers without a zone once it has seen one with a zone | It needs no setting, but the first such worker would get the whole load, and a relay that restarts while its zone's workers are down would fall back. |
| For each zone, a list of zones to which it may send frames | Capacities would overlap, so admission would be a flow problem, and one shedding cutoff would no longer suit all relays that share a worker. |
| **Disjoint pools of zones, named in the configuration** | Chosen. Each pool is the earlier cluster-wide pool, so the code for capacity, pacing, shedding and ejection is unchanged and has one instance for each. |

None was measured: they differ in safety, not in cost.

## Decisions

- **Two independent filters.** A relay's `WorkerDirectory` drops the workers of other pools, so no frame, retry or canary can select one, whatever the leader does. The leader places both relays of a stream in the pool that its assignment names.
- **An omission fails closed.** With the table, a node without a listed zone does not start. A node with an older file is in the unnamed pool, which shares nothing with the named ones. Without the table, `worker --zone` is an error, because it would suggest a protection that does not exist.
- **A relay checks the pool of each assignment.** The first version did not, and a test found that streams followed two relays that restarted at their addresses in another pool. The leader now also takes such a relay out of the placement.
- A cluster of 02fe6bb has zones on relays only and no table, so it is one unnamed pool, as before.
- A new leader knows only the total load of its predecessor. Every pool reserves the unreported part, for at most 5 s.

## Left to do

- A worker declares its own zone. Its certificate could bind it, as it does the failure domain.
- `status` and the metrics show sums over the pools, and `bench` and `up` create no pools.
- Verified frames, and photographs for enrollment, are not confined.
