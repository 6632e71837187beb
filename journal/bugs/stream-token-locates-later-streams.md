# The token of a replaced stream located the creator's later streams

- **Found by** an independent model test of open leads.
- **Symptom.** With an expired token, a `LocateRequest` returned each later stream's ID and relays. No frame was disclosed.
- **Cause.** `Leader::locate_stream` did not know which token had authorized the request.
- **Fix.** For a `stream_token` the answer is the error `STREAM_REPLACED`, which both client libraries report.
- **Cost.** An earlier Python client with an expired token that has also lost its relays ignores that error, and ends with `UNAVAILABLE` at its timeout.
- **Test.** `StreamLedgerTest.StreamTokenOfAReplacedStreamDoesNotLocateTheNewerOne`.
