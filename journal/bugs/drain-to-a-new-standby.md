# A drain just after the standby's start makes frames late

- **Found by** the simulator's scaling phase, in seeds 10069, 10411, 10639 and 17518. It has not been reproduced on real hosts.
- **Symptom.** A relay is drained within 0.1 s of its streams' standby becoming ready. About 0.1 s later, 1 to 76 frames miss their deadline.
- **Cause.** Clients spread their connections to a new standby over 2.25 s, but a drain makes all of them connect at once. The TLS handshakes block that relay's event loop.
  With 400 streams the test shows it in 32 of 32 seeds. It does in 0 of 16 if handshakes cost nothing, or if the drain begins 2 s later. A first guess, cold face loads, reproduced nothing.
- **Fix.** A draining relay redirects its streams in the order of their IDs, at least 4 in every 100 ms and all within 2 s. A relay whose lease is ending still redirects all at once.

| Streams of 400 with a late frame | |
| --- | --- |
| All at once | 180 |
| Only the first announcement paced | 167. The leader's next assignment made the relay tell every publisher anyway. |
| The redirect itself deferred | 0 |

- **Cost.** A drain of a full relay takes up to 2 s longer.
- **Test.** `DrainToARelayThatHasJustStartedBlanksNoFrame`, which was an expected failure.
