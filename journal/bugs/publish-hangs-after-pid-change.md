# `publish` stopped silently after a change of PID

**Found by** an independent model test of the media path: 22 of 144 frames, and no error.

**Cause.** The demuxer selected its stream once, and packets of the new PID kept the timeout from expiring.

**Fix.** It fails once the selected stream has left every program. Following the new stream would lose the old one's last frames, which libav holds until the end.

**A new codec for the same PID** exited with 0, because libav keeps a stream's first type. Failing after 32 packets without a frame did not detect MPEG-2 after H.264, and was removed.
`StreamTypeMonitor` now reads the program maps from the bytes that libav reads. It misses a map that spans two packets, and MPEG-TS inside RTP.

**Test.** `tests/regressions/operations/publish_hangs_after_pid_change.py` and `test_replaced_video_of_a_transport_stream_is_an_error`.
