# A `force-black` with a used `override_id` had no effect

Found by an independent model test of request histories, in 3 of 3 runs. Two requests had the same ID and different creators. The second got 200 with `is_set: true`, and its creator stayed visible.

The controller took any known ID for a repetition, and built `is_set` from the method. It now stores a hash of the ID, kind and target, and answers with the resulting state.

The override record grows by up to 8 KiB.

That caused a second bug, which an independent model test of the upgrade found. A controller of c7dc7ce stores only the bare ID, and its writes erase the hashes. A repetition of such a request
set a removed override again. Trusting the bare ID would bring the leak back, and the record cannot tell the two cases apart. So the controller no longer guesses: it counts the IDs that have a
hash, and answers 409 to an older one whose override is not set. The cost is that a program which reuses an ID from before the upgrade for another target must choose a new one.
`upgrade_forgets_override_ids.py` and `previous_controller_erases_override_ids.py` show it. They required a 200 for the repetition, and now also accept that 409.

Test: `tests/regressions/overrides/override_id_of_other_creator_ignores_force_black.py`.
