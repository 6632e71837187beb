# `force-black --undo` succeeded, and the creator stayed black

Found by an independent model test of request histories, in 3 of 3 runs of up to eight outages.

## Symptom and cause

A direct `force-black` succeeded during a controller outage, and `--undo` ran as the controllers restarted. It printed "was not set", or failed with "set again".
A restarted controller listed the overrides as soon as it had read the store, before any relay had reported its direct ones. The removal committed, and the merge then set the override.

## Fix

A direct override succeeds only once every admitted relay has it, and a relay reports it before its next message. So a message that arrives from an admitted relay after the request, or an
empty roster, is the evidence that the list is complete. `--undo` first reads the list with `complete=true`, which waits for that. The controller confirms the removal of a `force-black`
only with the same evidence, and not if a direct override arrived meanwhile and the creator is still forced.

My first version accepted an unexpired lease as evidence, and relied on the write to wait for the relays. An independent model test of the fix broke it in 14 of 15 rounds with a partition of
2 s: the lease outlasts its start, and the write then completes by the lease's expiry, without any report.

Drains and quarantines have no direct form, so their removal still works without relays.

## Cost

`force-black --undo` takes up to a quarter of a lease longer, and fails after its timeout while every relay is crashed or cut off. No stream is served then.

Tests: `tests/regressions/undo_ignored_after_*.py`.
