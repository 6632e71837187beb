# A subscriber got `STREAM_REPLACED` for a stream that had ended normally

- **Found by** an independent model test of the clients, as a lead: the publisher had exited with 0.
- **Cause.** If the creator's next stream opens before the leader knows the end, the standby reports a replacement while the primary reports the end. Both subscribers kept the former.
- **Fix.** An end from the publisher takes precedence.
- **Test.** `ReplacedStreamTest.IsNotReportedForAStreamThatItsPublisherHasEnded`.
