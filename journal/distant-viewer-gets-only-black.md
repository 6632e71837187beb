# A distant viewer of large frames got only black

- **Found by** an independent model test of the clients: 40 of 40 frames of 2.1 MB at a round trip of 250 ms.
- **Cause.** Both subscribers counted only complete messages as a sign of life. During TCP's slow start the replacement connection answered first, and started slowly again.
- **Fix.** Any received byte ends the silence.
- **Cost.** One addition for each read.
- **What remains.** In one of two runs, on busy cores, both viewers exited with 1 after ten frames. The probable cause, not traced, is that the backlog of the slow start exceeds the relay's
  limit for a slow subscriber. In the other run they got 37 and 38 of 40. The case stays an expected failure.
- **Test.** `tests/regressions/distant_viewer_gets_only_black.py`.
