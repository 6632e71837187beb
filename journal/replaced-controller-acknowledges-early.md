# The replacement of a cut-off controller acknowledges too early

Found by an independent model test of the control plane, in 3 of 3 runs. Two controllers and a relay were cut off, and controller 0 was started on
another host. A deletion and a `force-black` succeeded, and 150 of 150 later frames showed the face.

## Cause, by reading

`RestartGuard` assumes that the earlier process with its index has exited, and waits one lease. That process grants leases without the store, so the
index is in both the granting and the confirming majority.

## Status

Open; no fix has been tried. A fix could give controllers a stored disk identity, as relays have. Killing the old controller first avoids the bug (0
of 2 runs).

`tests/regressions/replaced_controller_acknowledges_early.py` is an expected failure.
