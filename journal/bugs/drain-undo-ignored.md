# `drain-relay --undo` had no effect while a controller was paused

Found by independent model tests of the registry and of request histories, in 7 of 7 runs. The command printed "removed", and the relay was not ready 40 s later.

A drain had two sources: the versioned override record, and a `DrainRequest` from each controller that only that controller could withdraw. The message is gone, and relays obey the record alone.
Relays of the previous release obey the record too, so an upgrade needs no step. The fix has no cost.

Test: `tests/regressions/overrides/drain_undo_ignored_while_controller_paused.py`. Two unit tests that sent or observed the message now set or observe the override.
