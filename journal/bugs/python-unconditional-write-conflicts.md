# An unconditional Python face write raised a conflict

Found by an independent model test of the clients. The client kept the version of its redirect, so a concurrent write made it raise `VersionConflictError`.

It now goes on with the version in the 409, as the `face` command does, and with [the same exception](face-command-applies-twice.md) after an attempt without an answer. That costs nothing.

Test: `tests/regressions/python_client/python_unconditional_write_conflicts.py`.
