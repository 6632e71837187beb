# A drain returned after its `--undo`

Found by an independent model test of the operator's tools, in 2 of 2 runs. Each of two relays was drained and undrained in turn. The delayed first copies of the hedged requests then arrived, and drained both.

Only `force-black` sent an `override_id`, and the server honored it only there. Both now apply to every kind of override. The cost is that all kinds share the 1,024 IDs that the store remembers.

Test: `tests/regressions/overrides/hedged_drain_returns_after_undo.py`.
