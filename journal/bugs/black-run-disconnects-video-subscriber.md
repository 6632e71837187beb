# The black frames of an outage disconnected a video subscriber

**Found by** an independent model test: after both relays had paused for 40 s, `subscribe` with a 720p H.264 output failed with `SLOW_SUBSCRIBER`.

**Cause.** The missed frames arrive at once. For each, the event loop drew a whole picture and waited for the encoder, about 6 s in all, and read no live frame meanwhile.

**Fix.** The encoder gets black pictures of 2 x 2 pixels. While more input is waiting, it encodes one a second from the second second of a run on. A queue in `subscribe` was not built: it would hold hundreds of megabytes of live pictures.

**Cost.** Such a recording has fewer pictures than the stream had frames. The format `frames` still has one whole picture for each.

**Test.** `tests/regressions/media/black_run_disconnects_video_subscriber.py` and `test_backlog_of_black_placeholders_is_encoded_once_a_second`.
