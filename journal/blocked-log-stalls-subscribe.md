# A warning blocks `subscribe` on a full pipe

Found by an independent model test of the fix for progress lines, in 2 of 2 runs: 68 of 240 frames arrived.

Progress lines are dropped if standard error would block, but the library's warnings still use a synchronous logger on the event loop.

Open; no fix has been tried. `tests/regressions/blocked_log_stalls_subscribe.py` is an expected failure.
