# A stream's end was confirmed from the wrong store

**Found** by an independent model review of the store, and then reproduced in 2 of 2 runs. The store had started without its disks, so the controllers had raised the registry alarm. `publish` exited with 0, and after the disks had returned no restarted controller had the end.

**Cause.** The log of ends had its own access to the store, and ignored the rule that nothing is written to an unverified one. It also kept that store's position afterwards.

**Fix.** It appends only to a verified store, and reads the log from its start whenever a store becomes verified. The first reading after a start does not wait for that, because a new leader answers from what has been read so far. Later polls do, so a leader that is elected during an alarm can lack the last ends.

An independent model test of that fix ended the stream before the empty store started. The retried append then came before the alarm, in 4 of 4 runs. Waiting after a failed request did not help, because one request can outlast the restart. The log now discards an answer with a lower store revision than it has seen, and waits until the registry has verified the store again.

**Cost.** During an alarm on every controller, ending a stream waits and then fails, as in an outage of the store.

**Test.** `tests/regressions/streams/stream_end_stored_during_alarm.py`, also with `--end=pending`.
