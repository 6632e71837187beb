# A store member waited for its own learner

Found by an independent model test of the registry, in 2 of 30 restarts with one delayed request.

A request to add the learner timed out and took effect later, after the next attempt had removed this member's entries. That attempt then waited for as long
as any learner existed, with an empty `detail`.

The removal is now part of the wait, and `detail` names another member's learner. It costs nothing.

Test: `tests/regressions/store/store_member_waits_for_own_learner.py`.
