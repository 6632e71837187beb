# `force-black --undo` succeeded, and the creator stayed black

Found by an independent model test of request histories, in 3 of 3 runs of up to eight outages.

## Symptom and cause

A direct `force-black` succeeded during a controller outage, and `--undo` ran as the controllers restarted. It printed "was not set", or failed with "set again".
A restarted controller listed the overrides as soon as it had read the store, before any relay had reported its direct ones. The removal committed, and the merge then set the override.

## Fix

A direct override succeeds only once every admitted relay has it, and a relay reports it before its next lease request. So one leased relay, or an empty roster, is the evidence
that the list is complete. `--undo` reads the list with `complete=true`, and the controller holds the removal of a `force-black` until it has that evidence.

A lease can outlast a partition by a few seconds. The write covers that: it waits for the relays, and a removal is not confirmed if a direct override arrived meanwhile and the creator is still forced.

Drains and quarantines have no direct form, so their removal still works without relays.

## Cost

`force-black --undo` fails after its timeout while every relay is crashed or cut off. No stream is served then.

Test: `tests/regressions/undo_ignored_after_direct_force_black.py`.
