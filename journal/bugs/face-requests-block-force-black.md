# Face requests starved or blocked `force-black`

Found by an independent model test of suspected faults.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With about 650 face writes a second on one controller, 16 of 16 overrides on the others got 503. | Only face writes were forwarded to the committing controller, so an override always lost the condition on the log's head. | Overrides and imports are forwarded too. |
| Five creators' waiting deletions, with unused bodies, made `/healthz` and `force-black` answer 503. | All routes shared one budget of waiting requests. | Each route has its own, and a large unused body is refused. |
| By reading: a full registry queue refused overrides and admissions. | They shared its limit. | Overrides are exempt and go first; admissions have a reserve. |

The same review found that an import which lists a creator twice counted both entries as imported, and got 503 from 65 entries on. Later entries now count as skipped.

**Cost.** An override can wait 150 ms longer if the committing controller has just failed, or runs an earlier release, which discards it.

**Tests.** The regression cases `force_black_starved_by_face_writes` and `pending_face_requests_block_force_black`, `RegistryTest.FullQueueRefusesNoOverrideOrLoad`, and `test_import_skips_a_repeated_creator`.
