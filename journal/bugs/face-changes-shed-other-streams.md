# One creator's face changes shed the other streams

- **Found by** an independent model test of the frame path.
- **Symptom.** At a tenth of the load, the capacity fell from 3,400 to about 200, and stayed low for over 13 s.
- **Cause.** A wait for a face load counted as a backlog of the worker.
- **Fix.** An attempt that was sent before its face was loaded is no evidence of a backlog; see also rules 5 and 6 of [capacity-of-each-worker.md](../capacity-of-each-worker.md).
- **Tests.** `face_changes_shed_other_streams`, `WaitsForFaceLoadsAreNoBacklog`.
