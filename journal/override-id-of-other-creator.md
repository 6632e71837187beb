# A `force-black` with a used `override_id` had no effect

Found by an independent model test of request histories, in 3 of 3 runs. Two requests had the same ID and different creators. The second got 200 with `is_set: true`, and its creator stayed visible.

The controller took any known ID for a repetition, and built `is_set` from the method. It now stores a hash of the ID, kind and target, and answers with the resulting state.

The override record grows by up to 8 KiB. A repetition of a request that a controller of the earlier release committed sets the override again, which fails closed.
Trusting its bare ID would bring the leak back for that ID. `upgrade_forgets_override_ids.py` is the expected failure. A write by such a controller also erases the hashes (`previous_controller_erases_override_ids.py`).

Test: `tests/regressions/override_id_of_other_creator_ignores_force_black.py`.
