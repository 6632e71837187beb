# A distant viewer of large frames got only black

- **Found by** an independent model test of the clients: 40 of 40 frames of 2.1 MB at a round trip of 250 ms.
- **Cause.** Both subscribers counted only complete messages as a sign of life. During TCP's slow start the replacement connection answered first, and started slowly again.
- **Fix.** Any received byte ends the silence.
- **Cost.** One addition for each read.
- **A second cause.** Now and then at 250 ms, and always at 300 ms, both viewers then failed with `SLOW_SUBSCRIBER` after ten frames. The slow start left more than 1 s of output
  queued for 2 s. The relay now keeps a subscriber whose queue has shrunk in the last second, or whose rate has grown by half. The bound on the queue's size is unchanged.
- **What remains.** Such a stream of 4.2 MB/s now holds at 300 ms, and still ends with that error at 400 ms, probably because the default socket buffers barely carry it.
- **Tests.** `tests/regressions/delivery/distant_viewer_gets_only_black.py`, and `DrainMeterTest`.
