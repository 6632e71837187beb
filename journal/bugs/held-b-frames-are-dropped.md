# Long runs of B-frames lost pictures over RTSP

**Found by** an independent model test of the connectors: through the MediaMTX example, 140 of 238 pictures arrived with 16 B-frames, 243 of 260 with 8, and all with 3.

**Cause.** Without decoding times, the decoder holds a run of B-frames until it knows that their reference was not lost. It then wrote the run at once, and the pacer dropped all but 250 ms of it as a backlog.

**Fix.** The decoder delays every picture by the longest run so far, so it writes one picture for each that it reads. A larger backlog in the pacer was not built: it cannot tell a run from a stall, whose delay would last.
B-frames that are still held at the end of the input have lost their reference, and are now obscured.

An independent model test then found that the delayed pictures were a burst at the end of the input, of which 13 of 17 were dropped. They are now written at the nominal rate (`delayed_pictures_dropped_at_end.py`).

**Cost.** All pictures have the delay that only the first of a run had.

**Test.** `tests/regressions/media/held_b_frames_are_dropped.py`.

## A dropped reference did not end its run

An independent model test found that an input of 60 frames/s with runs of 3 B-frames was delayed by 16 pictures: 0.86 s instead of 0.33 s. The limit of 30 frames/s dropped every
reference, and only a kept one ended a run. The last 16 pictures were obscured too. A dropped reference now ends the run, since its time step has been checked like any other.
The test is `test_dropped_reference_ends_a_run_of_b_frames`.
