# A cancelled `publish` replaced the live stream

**Found by** an independent model test of the clients. During an election, `publish` got SIGTERM and a second one
started. For 5 to 8 of 10 creators the first was admitted last, and its empty stream ended the second with
`STREAM_REPLACED`.

**Cause.** `Publisher::finish` cancelled neither the admission request nor the first `PublishOpen`.

**Fix.** Without a frame and before the first `PublishOpen`, `finish` drops the request and succeeds. A grant that is
never opened replaces nothing. The Python client has no `finish` before the stream is open.

**Cost.** An empty stream exists only if `finish` is called after `on_opened`.

**Tests.** `tests/regressions/streams/cancelled_publish_replaces_live_stream.py`.
