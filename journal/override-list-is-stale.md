# `admin overrides` contradicted acknowledged changes

Found by an independent model test of request histories, in 3 of 3 runs. For a second after the leader was cut off, the list had a removed `force-black` and lacked a new one.

The command read the leader's memory. It now reads through the store's consensus, as `--undo` does. If no controller can, it still prints a controller's own view, because an operator needs
that most in an outage, and exits with 1.

Cost: one store transaction for each list, and exit code 1 during a store outage.

Test: `tests/regressions/override_list_is_stale.py`.
