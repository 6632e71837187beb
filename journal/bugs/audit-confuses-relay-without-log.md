# `audit` took a new relay's log for that of a cut-off relay without a log

- **Found by** an independent model test of [the fix for relays of c7dc7ce](audit-confuses-relay-of-previous-release.md), in 3 of 3 runs.
- **Symptom.** "no leak", without any record of a stream that had 90 visible frames. The cut-off relays had `audit_max_bytes = 0`; their replacements had a log and the same names.
- **Cause.** The controllers learn a relay's disk ID from its seal requests, and a relay without a log sent none.
- **Fix.** It sends them without hashes and without an address, so that it gets no copies.
- **Rejected, on paper.** Inferring an earlier process from connections without requests: that needs thresholds, and compares two hosts' clocks.
- **Cost.** One request every 2 s from such a relay, as from any other.
- **What remains.** A relay that has never reached any controller's HTTP port, or one of c7dc7ce without a log, is still not told from its successor. Neither has a test.
- **Test.** `tests/regressions/audit/audit_confuses_relays_of_one_name.py --earlier=without_log`.
