# Changed tests: shared connections

No test was deleted, and no limit changed.

| Test | Change | Reason |
| --- | --- | --- |
| Every simulation that uses `CheckedStream` | A quarter of the creators publish over substreams. Hedging publishers with their own connections fell from 75% to 50%. | The same checkers and faults then cover substreams. |
| `FailoverTest`, `HedgingTest` | Five and three more seeds, which use substreams | The earlier seeds are unchanged. |
| `client_message_fuzzer` | Half of the messages go through substreams | It has no stored corpus. |
