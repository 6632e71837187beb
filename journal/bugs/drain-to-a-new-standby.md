# A drain just after the standby's start makes frames late

**Open.**

- **Found by** the simulator's scaling phase, in seeds 10069, 10411, 10639 and 17518. It has not been reproduced on real hosts.
- **Symptom.** A relay is drained within 0.1 s of its streams' standby becoming ready. About 0.1 s later, 1 to 76 frames miss their deadline.
- **Cause.** Clients spread their connections to a new standby over 2.25 s, but a drain makes all of them connect at once. The TLS handshakes block that relay's event loop.
  With 400 streams the test shows it in 32 of 32 seeds. It does in 0 of 16 if handshakes cost nothing, or if the drain begins 2 s later. A first guess, cold face loads, reproduced nothing.
- **Options.** A draining relay could pace its redirects, which lengthens every drain. It is not built.
- **Test.** `KnownSheddingTest.DrainToARelayThatHasJustStartedBlanksNoFrame` is an expected failure.
