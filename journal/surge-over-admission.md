# A surge was admitted up to 35% above the limit

- **Found by** an independent model test of a reconnect storm.
- **Symptom.** 8,730 to 9,510 frames/s were admitted against a limit of about 7,050.
- **Cause.** Frames reach a worker in batches, whose last results see few busy slots. At half load Little's law therefore gave 11,600 for a pool of 9,600, and a surge gets all its grants at that load.
- **Fix.** Rule 4 of [capacity-of-each-worker.md](capacity-of-each-worker.md).
- **Tests.** `SurgeIsAdmittedBeyondTheRoundTripOnlyAsItsLoadIsMeasured`, and the check "over-admission" of `reconnect_storm`.
