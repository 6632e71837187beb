# One large hello stopped all admissions

- **Found by** an independent model test of the input limits.
- **Symptom.** After a `WorkerHello` of 8 MiB, the relays' controller connections failed continuously, and no relay confirmed a stream.
- **Cause.** Only the name and the address were bounded. The controller copies the whole hello into a `HealthUpdate`, which then exceeded the message limit. A relay's zone and failure domain reach every placement in the same way.
- **Fix.** Either hello is `MALFORMED` above 2,048 bytes, and `relay --zone` has the 255 bytes of a publisher's zone. Limits on single fields would miss the unknown ones.
- **Test.** `tests/regressions/workers/large_worker_hello_disconnects_relays.py`.
