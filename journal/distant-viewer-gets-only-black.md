# A distant viewer of large frames got only black

- **Found by** an independent model test of the clients: 40 of 40 frames of 2.1 MB at a round trip of 250 ms.
- **Cause.** Both subscribers counted only complete messages as a sign of life. During TCP's slow start the replacement connection answered first, and started slowly again.
- **Fix.** Any received byte ends the silence.
- **Cost.** One addition for each read.
- **Test.** `tests/regressions/distant_viewer_gets_only_black.py`.
