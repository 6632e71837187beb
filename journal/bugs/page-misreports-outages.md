# The status page misreported outages

Found by an independent model test of the page in a browser. Each case took missing evidence for a good answer.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Streams were "live" 63 s after their relays were killed | The state meant "was opened once" | The state `no_relay`, while the primary has no recent report |
| The first finding blamed the workers for lost relays, and the capacity for echoing workers | Consequences were listed before causes | Black frames come last, and workers are not judged without a relay |
| A controller that restarted without the store served an empty page | One 503 discarded four responses | The page shows the rest, and the overrides as unknown |
| A drain of the last relay promised a handover | Fixed text | The question and the outcome say that it keeps its streams |
| A failed Force black advised only a retry | Fixed text | It names the command, which works without the store |
| Forget said "done" without a store, and the node returned | The answer preceded the write | The leader answers after the write; otherwise 503 |
| A token that expired during a dialog "is not an HS256 JWT" | The page sent the text `undefined` | It sends nothing without a token |
| A worker named `.` could not be quarantined | URLs normalize that segment | Nodes refuse `.` and `..` |
| `RELAY-0` found the relay but not its streams | Only the browser's search ignored case | Both do |

Cost: Forget takes up to a second, and fails without a leader or the store.

Tests: the last seven of `tests/integration/test_status_page.py`, and `page_*.py` and `forget_succeeds_without_leader.py` in `tests/regressions`.
