# A moved controller leads without relays

Found by an independent model test of `--replaces`, in 3 of 3 runs; the earlier release has it too. The leader crashed, and its replacement started at a new address before a takeover.
It led without any relay, so no stream was admitted.

By reading, a controller without connected relays does not count as isolated, and takes a record with its own index at once.

Open; no fix has been tried. `tests/regressions/moved_controller_leads_without_relays.py` is an expected failure.
