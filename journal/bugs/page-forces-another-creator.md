# The page forced another creator, or hid that it had failed

Found by an independent model test of the page in a browser.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A pasted ID with a leading space lost its last digit, and the page said "done" | `maxlength` | The server checks the whole ID. |
| Only 14 digits were visible | The field's size | It fits 19. |
| After a move to another controller, no message remained and another creator was selected | The new page got only the token and the search | It also gets the creator and the unconfirmed changes. |
| A later "done" replaced an earlier failure | One line for all outcomes | An unconfirmed change stays until it succeeds or is dismissed. |

A change without an answer now says that it may still apply. The fixes cost nothing.

Tests, in Chromium: `test_creator_id_is_neither_shortened_nor_clipped` and `test_move_to_another_controller_keeps_the_creator_and_the_unconfirmed_change`.
