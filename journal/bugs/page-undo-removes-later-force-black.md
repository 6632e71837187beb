# The page's Undo removed somebody else's `force-black`

Found by independent model tests of the page and of the registry. An Undo that waited in a paused controller removed a later override (4 of 7 pauses). Force black and then Undo
also removed one that had been set earlier.

## Cause

The page sent an unconditional `DELETE`, the server executed it however old it was, and the page could not tell whether its `PUT` had changed anything.

## Fix

Every removal needs `expected_version`. A button in a table sends the version of the list that it was drawn from. The answer to a `PUT` has `undo_version` only if that request alone
set the override, and only then does the page offer Undo.

| Answer to a plain `DELETE` | Result |
| --- | --- |
| 307, as for faces | A client that still waits follows it and removes the later override. `curl --fail` without `--location` reports success. |
| 428 | Chosen. |

## Cost

A program that sent a plain `DELETE` must read the version first. The version covers all overrides, so an unrelated change makes an Undo fail with 412, and the operator repeats it.

## Tests

`tests/regressions/status_page/page_undo_removes_later_force_black.py`, `test_undo_removes_only_the_override_that_the_page_has_set` in Chromium, and
`test_removal_needs_the_current_version_and_only_a_new_override_has_an_undo_version`.
