# Workers did not notice that the controllers had rebooted

- **Found by** the simulator's check that streams are visible 5 s after the faults, in 11 of 2,954 seeds. It has not been reproduced on real hosts.
- **Symptom.** The hosts of all controllers lose power and return. Relays that have restarted meanwhile have few workers or none, and their streams are black for 5 to 13 s.
- **Cause.** Such a host sends no reset, and a worker wrote to its controllers only every 20 s. Until then it kept the half-open connection, and no controller listed it.
  Real sockets send a keepalive after 10 s, which the simulator lacks, so real hosts should need at most half as long.
- **Fix.** A running relay sends a canary every 0.6 s. A worker now sends a heartbeat when the number of relays that it has heard from in the last 1.5 s falls, and every 2 s while that number is 0.
  The heartbeat gets a reset, or reaches the retransmission timeout of 3 s. Seeds 12144, 12241 and 13019 failed before, and pass.
- **Rejected, on paper.** A shorter period costs every controller a message for each worker, also while nothing fails. A heartbeat when a relay's connection closes misses relays whose hosts lost power too.
- **That alone was not enough.** In seed 16225 one relay survived and kept sending canaries, while two new ones knew one worker of 15. The leader took their median and shed 30 of 31 streams for 12 s.
  A relay that reconnects to a controller now asks its workers for a heartbeat, with a `Cancel` whose attempt ID earlier workers ignore.
- **Cost.** Nothing without a fault. A controller's restart costs a few heartbeats of each worker. Without any relay, each controller gets one for each worker every 2 s: 1,500 a second at the target.
- **Tests.** `PowerLossTest`, whose two cases with lost hosts needed 19 s before, and `WorkerTest.SendsAdditionalHeartbeatsOnlyAfterARelayBecomesSilent`.
