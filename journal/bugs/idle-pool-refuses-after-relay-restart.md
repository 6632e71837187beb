# An idle pool was full just after the relays restarted

- **Found by** an independent model test of the clients.
- **Symptom.** 10 to 16 of 60 publishers got a final `NO_CAPACITY`, in 21 of 24 rounds.
- **Cause.** A new relay is ready before a worker has passed its canary. The discovery period began again only after a second without any relay.
- **Fix.** Each relay has its own discovery period of 2 s, in which it counts only if no other does, and then supports no final refusal and no shedding (rule 6 of [capacity-of-each-worker.md](../capacity-of-each-worker.md)).
- **Tests.** `idle_pool_refuses_after_relay_restart`, `RelayThatHasJustConnectedDoesNotKnowTheCapacity`.
