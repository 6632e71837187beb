# A warning blocks `subscribe` on a full pipe

Found by an independent model test of the fix for progress lines, in 2 of 2 runs: 68 of 240 frames arrived.

Progress lines are dropped if standard error would block, but the library's warnings used a synchronous logger on the event loop.

`publish` and `subscribe` now write warnings as progress lines, so they are lost while standard error is blocked. `tests/regressions/media/blocked_log_stalls_subscribe.py` shows it.
