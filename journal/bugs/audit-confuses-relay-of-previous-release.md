# `audit` took an upgraded relay's log for that of a cut-off relay of c7dc7ce

- **Found by** an independent model test of the upgrade, in 3 of 3 runs.
- **Symptom.** "no leak", without any record of a stream that had 90 visible frames. Three relays of c7dc7ce were cut off, and upgraded ones started elsewhere under their names.
- **Cause.** The controllers noted that two processes may share a name only if both had reported a disk ID. c7dc7ce reports none.
- **Fix.** Any earlier request with another disk ID counts, also none.
- **Cost.** c7dc7ce does not report its stop either, so `audit` confirms nothing for 210 s after each relay's upgrade. The same test showed that it confirms no period before the
  upgrade at all, which is right; the changelog had understated that.
- **Test.** `tests/regressions/audit/audit_confuses_relays_of_one_name.py --earlier=c7dc7ce`.
