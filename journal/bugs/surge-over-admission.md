# A surge was admitted up to 35% above the limit

- **Found by** an independent model test of a reconnect storm.
- **Symptom.** 8,730 to 9,510 frames/s were admitted against a limit of about 7,050.
- **Cause.** Frames reach a worker in batches, whose last results see few busy slots. At half load Little's law therefore gave 11,600 for a pool of 9,600, and a surge gets all its grants at that load.
- **Fix.** Rule 4 of [capacity-of-each-worker.md](../capacity-of-each-worker.md).
- **Tests.** `SurgeIsAdmittedBeyondTheRoundTripOnlyAsItsLoadIsMeasured`, and the check "over-admission" of `reconnect_storm`.

## The last 15%

- **Symptom.** The storm still admitted 1.12 to 1.15 times the reported room: on an idle machine 8,040 frames/s, against a limit that then settled at 7,124.
  In the simulator, frames that arrive every 12 ms gave 308 streams, where the pool serves about 315 and its limit is 247.
- **Cause.** Rule 4 assumes that the error of Little's law ends near the limit. With batches it lasts until the pool is nearly full.
- **Fix.** A worker reports for how long each attempt held its slot, and admission uses at least that time. It counts for at most the round trip, so a false report gains
  nothing. Shedding does not use it. The simulated surge admits 245 to 247 streams in 8 seeds, and the real storm 1.03 to 1.05 times the reported room in 8 runs.
- **Rejected, on paper.** Smaller steps of rule 4 do not remove a lasting error. The kernel's round-trip time measures only the way to a proxy.
- **Cost.** A flag in `Dispatch`, and the upper half of a counter in `Result`. Earlier workers and relays report no slot time, and are admitted as before.
- **Tests.** `SurgeWhoseFramesArriveInBatchesLeavesTheReserve`, which runs `scenarios/extra/batched_surge.toml`. `reconnect_storm --timing_checks=0` is an ordinary test, with a limit from the
  configured pool. The variant with every check passed too, but stays an intermittent expected failure: it allows no black frame, which a stall of the host causes.
