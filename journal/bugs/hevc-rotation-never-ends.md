# An H.265 rotation never ended

**Found by** an independent model test of the media path. After the camera had turned back, 40 of 40 frames were upside down, and
`strangers` showed every face.

**Cause.** libav 5.1 applies an H.265 display orientation message for ever. For H.264 it reports neither a cancellation nor the
persistence, so those were wrong too: a rotation outlasted its cancellation, and ended at a key frame that was no IDR frame.

**Fix.** `OrientationTracker` parses the messages of both codecs from the packets, and applies them in display order as the
standards say. Reopening the decoder at each IDR frame was rejected: it needs the parameter sets again, and leaves H.264 wrong.

It ignores packets that may be corrupt. So H.265 packets around a loss are decoded again, and yield obscured pictures instead of
none. A message that is lost, and that the encoder does not repeat, cannot be recovered before the next IDR frame.

**Cost.** One scan of each packet for start codes.

**Test.** `test_rotation_ends_where_the_standard_ends_it` in `tests/integration/test_video_orientation.py`.
