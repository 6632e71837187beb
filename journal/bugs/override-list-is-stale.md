# `admin overrides` contradicted acknowledged changes

Found by an independent model test of request histories, in 3 of 3 runs. For a second after the leader was cut off, the list had a removed `force-black` and lacked a new one.

The command read the leader's memory. It now reads through the store's consensus after a relay has reported, as `--undo` does. If no controller can, it still prints a controller's own view, because an operator needs
that most in an outage, and exits with 1.

Cost: one store transaction and up to a quarter of a lease for each list, and exit code 1 without the store or any relay.

Tests: `override_list_is_stale.py` and `overrides_command_hides_incomplete_list.py` in `tests/regressions`.
