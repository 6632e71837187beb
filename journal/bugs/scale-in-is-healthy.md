# A graceful scale-in left the cluster `degraded` for a day

**Found by** an independent model's pilot, which stopped relays with SIGTERM. Every node that disconnected counted as missing until an operator sent a `DELETE` for it.

Both roles already announce their stop: a worker in its heartbeat, and a relay by `RelayLeave`. So no message changed, and nodes of 02fe6bb are recognized too.
Reading those flags in the roster's sample would not work, because it runs once a second and a worker's drain takes 0.75 s. The membership reports the departure when the connection closes.

Every controller remembers departures for a day, because a leader can fail before it has removed the name from the store. A node that connects again is tracked as before.

**Cost.** A node that stops for an upgrade and never returns no longer shows in `status`; the alert `NodeDown` covers it. One that stops while no controller runs still counts as missing.

**Test.** `test_nodes_that_have_drained_are_not_missing_but_a_later_crash_is`.
