# A replaced stream was later listed as ended

Found by the promise check. A publisher finished on a relay that had not learned of its successor. The relay's report made the record `ENDED`, which subscribers need for the frame count, so the API changed `replaced` to `ended` after the event had said `replaced`.

The record now keeps the earlier state in `closing_state`, and the API and the events report that. Keeping the state itself would have changed every reader of `ENDED`, including the controllers of an earlier release during an upgrade.

Test: `RecordChangesTest.LateEndAddsTheFrameCountAndKeepsTheReportedState`.
