# Workers do not notice that the controllers have rebooted

**Open.**

- **Found by** the simulator's check that streams are visible 5 s after the faults, in 11 of 2,954 seeds. It has not been reproduced on real hosts.
- **Symptom.** The hosts of all controllers lose power and return. Relays that have restarted meanwhile have few workers or none, and their streams are black for 5 to 13 s.
- **Cause.** Such a host sends no reset, and a worker writes to its controllers only every 20 s. Until then it keeps the half-open connection, and no controller lists it.
  Real sockets send a keepalive after 10 s, which the simulator lacks, so real hosts should need at most half as long.
- **Options.** A shorter heartbeat period costs every controller a message for each worker. A heartbeat whenever a relay's connection closes would be free while nothing fails. Neither is built.
- **Test.** `PowerLossTest.WorkersReturnPromptlyToRebootedControllers`, an expected failure. With killed processes, the workers return within 5 s.
