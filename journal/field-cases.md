# What the field cases found

## An old epoch outlived a move to the standby

The first version of the reconnect test expected `STALE_EPOCH` on the old socket only if the publisher returned to the
same relay. A probe of the other case showed that the former primary, now the standby, went on verifying and emitting
old-epoch frames for all of the probe's 2 s. It learned of a move only from `PublishMoved`, which a half-open
connection loses.

| Option | Outcome |
| --- | --- |
| Evict when the relay stops being the primary | Not built: a placement does not say whether the publisher has moved, and `STALE_EPOCH` is fatal to one that has not. |
| Put the highest epoch in the assignment, and evict at once | Not built: after a graceful move the assignment can overtake the old connection's last frames, which would become black. |
| The same, after 2 s | Chosen. The test fails without it and passes with it; simulation seeds 1 to 100 pass. |

Without a leader the old relay hears nothing, and closes the silent connection after 10 s. No output depends on it:
subscribers watch the standby and follow its higher epoch, which `test_failover.py` checks with a primary that is never
told. A message between relays would only free one socket earlier, so there is none.

## Controllers grew with every stream

With a new creator for each stream, every controller grew by 210 bytes per stream, which looked like a leak. It is the
record cache, which also keeps "never registered" and is limited to 64 MiB, or about 200,000 such creators. Anonymous
resident memory in MB, at up to 200 streams/s:

| Streams | Follower, new creators | Follower, 10,000 creators | Relay, new creators |
| --- | --- | --- | --- |
| 10,000 | 6.2 | 6.2 | 7.4 |
| 50,000 | 14.7 | 6.2 | 7.7 |
| 100,000 | 25.3 | 6.3 | 7.7 |

The test now subtracts the growth of the cache. A run of 500,000 streams with release 0.1.0 (49 minutes) passed the cache's limit:

| Streams, each with a new creator | Cached records | Follower | Leader | Relay |
| --- | --- | --- | --- | --- |
| 100,000 | 100,000 | 25.3 | 28.9 | 7.5 |
| 200,000 | 200,000 | 46.5 | 50.6 | 7.7 |
| 300,000 | 200,324 | 47.2 | 50.8 | 7.7 |
| 400,000 | 200,324 | 47.7 | 50.9 | 7.7 |
| 500,000 | 200,324 | 47.9 | 50.9 | 7.7 |

Growth falls from 212 bytes per stream to 2 for a follower and 0.3 for the leader in the last 100,000.

0.2.0 also keeps the ends of the last 200,000 streams. Its run was stopped after 445,000 streams:

| Streams | Follower | Leader |
| --- | --- | --- |
| 100,000 | 30.3 | 36.2 |
| 200,000 | 56.2 | 62.9 |
| 300,000 | 57.0 | 63.7 |
| 400,000 | 57.7 | 63.8 |
| 445,000 | 57.8 | 63.8 |

Both structures stop growing at 200,000 entries, and the leader is then flat. A follower still gains 3 to 7 bytes per
stream.

That is heap fragmentation, not a leak. A run of 975,000 streams at about 320 a second (commit `17f1ab6`) also sampled
`mallinfo2()` through a preloaded library. One follower, in MB; the other differs by at most 0.2:

| Streams | Resident | Allocated | Free in the heap | Resident growth per stream |
| --- | --- | --- | --- | --- |
| 200,000 | 56.1 | 54.6 | 0.4 | |
| 400,000 | 57.7 | 54.5 | 2.1 | 7.6 bytes |
| 600,000 | 58.3 | 54.3 | 2.8 | 3.1 bytes |
| 800,000 | 58.8 | 54.2 | 3.5 | 2.7 bytes |
| 975,000 | 59.0 | 54.1 | 3.8 | 1.0 bytes |

Allocated memory falls slightly, while the number of free chunks grows from 149 to 41,000 at a declining rate. The leader stays at
64.6 MB from 500,000 streams on. Nothing was changed.

## A limit as small as the measurement's resolution

The same test failed in CI: a relay grew by exactly 2,097,152 bytes, against a limit of less than 2 MiB. The relay's heap had
moved to transparent huge pages, so `RssAnon` changed only in steps of 2 MiB. With 4 KiB pages, eight relays grew by 70 to 200 KB
between streams 500 and 1,500, and two by 20 and 74 KB between streams 21,000 and 30,000. So there was no leak, and the test failed
whenever the top of the heap was within that distance of a page boundary.

A higher limit would have hidden real leaks. The test now disables huge pages for its cluster, and lowers the limit for relays and
workers to 1 MiB. An independent check injected a leak for each opened stream:

| Bytes leaked for each stream | Old test | New test |
| --- | --- | --- |
| 1,000 in a relay | Passes | Passes |
| 2,200 in a relay | Passes | Fails |
| 4,400 in a relay | Fails | Fails |
| 2,000 in a controller | Fails | Fails |

## The tests

Failures that users of other live-video and inference servers have reported. Each has a test on a real cluster, in
`tests/integration`. `wire_client.py` sends what the product's clients never send, and `worker_proxy.py` rewrites the
results of real workers.

| Case | File | Test |
| --- | --- | --- |
| One of two viewers stops reading | `test_field_resources.py` | `test_viewer_that_stops_reading_is_disconnected_and_delays_no_other` |
| A publisher reconnects at full capacity while its old socket is half open | `test_field_publishers.py` | `test_reconnect_at_full_capacity_is_accepted_and_the_old_epoch_is_refused` |
| The app restarts and publishes identical payloads from sequence 0 | `test_field_workers.py` | `test_restarted_publisher_replaces_its_stream_and_gets_no_old_result` |
| Frames 1 to 100, then 95 to 110 | `test_field_publishers.py` | `test_repeated_sequence_numbers_are_emitted_once_and_counted` |
| The phone rotates with frames in flight, and one times out | `test_field_workers.py` | `test_outputs_keep_their_dimensions_across_a_rotation_and_a_timeout` |
| A 3 s stall, then 90 frames at once | `test_field_publishers.py` | `test_burst_after_a_stall_is_ordered_and_affects_no_other_stream` |
| Every worker fails from the first frame, while `/healthz` is fine | `test_field_workers.py` | `test_only_black_is_emitted_until_failed_workers_recover` |
| A worker returns a correct prefix and stale remaining bytes | `test_field_workers.py` | `test_result_with_a_stale_suffix_is_retried_or_black` |
| Strangers' tiles in egress, logs, API responses or files, also after SIGKILL in mid-write | `test_field_shutdown.py` | `test_no_stranger_is_in_egress_logs_responses_or_files_after_sigkill` |
| 100,000 streams open and close | `test_field_resources.py` | `test_memory_descriptors_and_metric_series_level_off_while_streams_open_and_close` |
| SIGTERM to a relay or worker under load | `test_field_shutdown.py` | `test_sigterm_fails_readiness_moves_work_and_blanks_nothing` |
| Certificates are replaced under load, then an invalid one is supplied | `test_certificates.py` | `test_certificates_are_replaced_under_load_and_invalid_ones_are_refused` |
| 10,000 invalid frames, with the log pipe blocked | `test_field_resources.py` | `test_invalid_frames_are_counted_and_delay_nothing_while_the_log_is_blocked` |

The test that opens and closes streams uses 1,500 by default. For the full count:

```sh
PRIVACY_RELAY_STREAM_COUNT=100000 /usr/bin/python3 -m pytest -s tests/integration/test_field_resources.py -k level_off
```

Each stream has a new creator, so a controller's [record cache](../docs/design/registry.md) grows until it reaches 64 MiB, at about
200,000 creators. The test allows for that growth. `PRIVACY_RELAY_CREATOR_COUNT=10000` reuses creators, which keeps the
cache constant.
