# Changed tests: shared connections

No test was deleted, and no limit changed.

| Test | Change | Reason |
| --- | --- | --- |
| Every simulation that uses `CheckedStream` | A quarter of the creators publish over substreams. Hedging publishers with their own connections fell from 75% to 50%. | The same checkers and faults then cover substreams. |
| `FailoverTest`, `HedgingTest` | Five and three more seeds, which use substreams | The earlier seeds are unchanged. |
| `client_message_fuzzer` | Half of the messages go through substreams | It has no stored corpus. |

## The record layer between nodes

| Test | Change | Reason |
| --- | --- | --- |
| `WritesFullPacketsWithoutWaitingForTheIterationToEnd` | It sends 230,000 bytes instead of 120,000. | The threshold that it tests rose from 112 to 224 KiB. |
| `TlsSessionTest` | Each test runs with a client, an administrator and a gateway as the peer, instead of a relay. | The first two cover libssl's records, and the third the `RecordLayer`. |
| `test_paused_publisher_cannot_resume_its_ended_stream` | It repeats the audit query until that has records. Its assertions are unchanged. | It once got no records as the first test of its cluster. The inferred cause is a relay that had not yet sent its HTTP address. |
| `DeliversMessagesOfEverySizeInOrder` | It creates its payloads before it connects. | With ASan on a loaded machine that took 7.5 s, and the connection's timeout is 4 s. |
| `CipherProviderTest` | It runs on every processor with AES-NI, and not only with AVX-512. | So does the provider. |
