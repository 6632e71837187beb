# On a slow uplink, visible frames are up to 33 s late

Open, and not yet attempted. Found by an independent model test of the clients, with a link that is much slower than the stream. Both clients have it.

`tests/regressions/slow_uplink_delay_unbounded.py` is the expected failure.
