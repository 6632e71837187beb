# The status page resolves outcomes from the list of overrides

**Found by** an independent model test of the page.

| Fault | Cause |
| --- | --- |
| After a refused Undo, the page advised "undo it there", which lifted another operator's later `force-black` | 412 covers both an unrelated change and a second request for the same override. The page did not tell them apart. |
| After a change of controller, a refused Undo read "may still apply" | Only descriptions were passed on, without their state. |
| An unanswered change never settled, and a reload dropped its warning | Outcomes were text in memory. |
| A stream without frames was "live" | The leader knows only that a publisher has opened it. |
| The search missed "forced" and parts of stream IDs | The controller searched fields, but the page derived the state's text. |

**Decision.** An outcome keeps its request and one of three states, in `sessionStorage` and in the link to the next controller. The list already had a
fingerprint for each override, which is the sum of the IDs that have set it. The page now sends an `override_id`, so equality means "set by this page alone".

| Unanswered request | List | Outcome |
| --- | --- | --- |
| Removal | A later version without the override | Done |
| Removal | A later version with it | Refused for good, because it names the earlier version. The fingerprint says whether another operator has set it. |
| Addition | Has it | Repeated with the same ID, and done once that is acknowledged |
| Addition | Lacks it | Stays unconfirmed: the request may wait in a paused controller. |

Calling a listed addition "done" at once would be wrong: the store has it before a cut-off relay has lost its lease. Repeating an addition that is not listed
was rejected, because a reload an hour later would then black a creator. My first version did not refresh the tables after the repetition, so the next Undo had a stale version; the browser test found that.

Each relay reports the streams whose primary it is and whose output has not advanced for 2 s. Listing the flowing ones instead would cost 8 bytes for every stream
in every report, and show all streams of an earlier release's relay as idle. The controller now produces the state's text, and searches the row as it is shown.

**Tests.** Four cases of `tests/integration/test_status_page.py`, in Chromium; each fails on 02fe6bb.

**Undo after an unrelated change.** After a 412 the page repeats the removal, up to 10 times, while the override's fingerprint is unchanged. An unanswered removal is not repeated, because the page may be reloaded much later.
