# A restarted leader denied an end that the store held

- **Found by** an independent model test of restarts with a full log of stream ends.
- **Symptom.** For 5 to 12 s after its start, the leader answered `UNKNOWN_STREAM`. A subscriber that had lost both relays exited with 1 after 32 of 284 frames.
- **Cause.** A controller read 128 of up to 16,384 batches in each tick, oldest first. The leader waited for the ledger but not for this log, and took a missing record for an expired stream.
- **Fix.** Until it has read the log, the leader answers `UNAVAILABLE` where it would deny a stream, call it replaced, or select the stream after `previous_stream_id`. That alone passes the test.
  A read now also takes 1,024 batches, so a full log needs 16 requests instead of 128. Resumable streams do not wait.
  At first I let waiting subscribers through, and a further model test showed that they then skip a stream (`restarted_leader_skips_first_stream.py`). Requests with `wait_start_stream_id` now wait too.
- **Cost.** Those answers wait for the 16 requests after a restart, and for the store if it fails meanwhile.
- **Test.** `tests/regressions/streams/restarted_leader_denies_stored_end.py`.
