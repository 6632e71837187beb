# Webhooks from an outbox in the store

**Problem.** A backend could learn of a start or an end only by polling the leader with an admin token. Starts and ends must arrive at least once across a failover, at 8,000 starts a second, and a dead receiver must delay nothing.

## Where undelivered events live

| Option | Verdict |
| --- | --- |
| The leader's memory | A crash loses them. |
| Every controller's memory, with a cursor in the store | A rolling restart during the receiver's outage loses them. |
| The registry's log, read from a cursor | It is trimmed after 30 to 60 s, and must be, because it has deleted faces. |
| A flag in each stream record, cleared after the delivery | Twice the writes, and no index finds the set flags. |
| **One more put in each batch of the registry** | It commits with the records, whichever controller writes them. Admission has no hook and no further write. |

Only the last was built. The put has the differences between the cached and the new records; the batch's condition on the head proves that the cache is current.

**Ends that nobody would write.** A leader expires only the streams whose record it reads, so one that lost its publisher under an earlier leader stayed open for good, and would have had no event. A key for each
open stream doubles the store's operations, and a scan reads a million records after each election. The outbox's reader sees every start and end anyway, so it keeps the set, stores it every 10 s, and has the leader look at 1,000 of them a second.

**Reads are bounded by revision, not by a limit**, because etcd counts a whole range for a limit. A restore moves the revision by about 10^15, so after an empty window the reader asks for the next key.

**Batches instead of one request for each event.** 16,000 requests a second would need hundreds of connections, and lose the order. The default of 250 events stays under 100 KB, a common limit of web frameworks. The price is that
one event which the receiver always refuses blocks the others until the queue drops it.

**`UNAVAILABLE` is no refusal**, because clients retry it through every election. A gateway reports the phones that it turns away for any other cause than the cluster's capacity.

## Measurements

A virtual machine under other load; three alternating runs each.

| | Without events | With events |
| --- | --- | --- |
| Simulated control plane, 32,000 streams that start and end at 8,000 a second: CPU time of all nodes for each, µs | 145 / 184 / 193 | 225 / 215 / 220 |
| Of that, formatting and signing, which a controller does on its webhook thread | | 17 / 17 / 17 |
| Events received, with answers after 5 ms | | 64,000 of 64,000, the last after 0.05 s |
| Real cluster on 8 cores, 8,000 grants (`bench/measure_backend_api.py events`): CPU time of the controllers, s | 10.6 / 10.3 / 10.0 | 11.1 / 10.5 / 10.7 |
| Starts received by a Python server; the longest delay of any event, s | | 8,000 each time; 0.19 / 0.22 / 0.17 |

The real cluster reached only about 1,000 grants a second there, with or without events, so 8,000 a second is shown only in the simulator. That program was a throwaway around the unit tests' `ControlPlane`, which is not optimized.

## Left to do

- Run `bench/measure_storm.py` with `--events-url` on an idle machine.
- An alert on `events_dropped_total` and `events_queued`. The alerts' test requires every metric on a cluster without events.
- `stream.started` does not name the gateway, which viewers need; the stream record does not know it.
- A stream without any output, as after the loss of both relays, gets no `stream.black`.
- A restore ends streams without events.
- A test of a receiver behind HTTPS. One run delivered with `ca_path`, and refused the same certificate without it.
