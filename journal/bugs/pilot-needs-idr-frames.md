# The MediaMTX example disconnected a phone without IDR frames

**Found by** an independent model test of the media path, in 4 of 4 runs with intra refresh.

**Cause.** MediaMTX sends an RTMP reader nothing before the next IDR frame.

**Fix.** `publish` reads H.264 over RTSP on loopback. RTSP has no decoding times, so this needed the [wait of B-frames](intact-live-input-obscured.md).
RTSP only as a fallback after the timeout was built first, and had published nothing after 16 s.

**Test.** `tests/regressions/media/pilot_disconnects_phone_without_idr_frames.py`.
