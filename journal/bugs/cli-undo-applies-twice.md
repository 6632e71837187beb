# One `--undo` removed an override twice

Found by two independent model tests, of request histories and of the operator's tools, in 7 of 7 runs.

## Symptom

A removal committed, and its answer was delayed. A second operator saw the creator and ran `force-black`, which succeeded. Six seconds later the first command removed that override too.

## Cause

The command's hedge got 412, and the command answered every 412 by reading the new version and removing again. That defeats the condition. The loop is needed, because one version
covers all overrides.

## Fix

Each stored override has a fingerprint: the sum of the IDs of the requests that have set it. After a 412 the command goes on only if the override is gone or has the fingerprint that it first read.
The version of the last `PUT` would not do. It changes when a controller merges a direct override or commits a hedged copy, although nobody has set the override again.

My first version read the list from any controller's memory. An independent model test of the fix found that every `--undo` then failed while the first controller was
cut off, because its outdated list made the override look new (`undo_fails_with_isolated_controller.py`).

## Cost

9 bytes for each override. Each round of `--undo` reads through the store's consensus. Controllers of the earlier release have no fingerprints.

Test: `tests/regressions/overrides/cli_undo_applies_twice.py`, with a partition and with a killed relay.
