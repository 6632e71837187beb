# Ending a stream took 69 s instead of 20

- **Found by** an independent model test of the clients. Python needed 12.9 s with `timeout=5`.
- **Cause.** Both clients applied the end's deadline only while a relay answered, and then reported the end to the controllers for another 8 s.
- **Fix.** One deadline covers the search and the report, which starts in its last quarter at the latest. A stored report is a success if a relay has acknowledged every frame.
- **Failed.** Ending Python's report with the deadline: with `timeout=2` it no longer outlasted a restart of the controllers. It now continues in the background.
- **Cost.** `publish` gives up after 20 s offline, where it could succeed after up to 60 s. Its viewers then wait for their own timeout.
- **Test.** `tests/regressions/streams/end_timeout_is_exceeded.py`.
- **Regression.** An independent model test found that a Python program which exits lost that report. `finish()` now awaits it until the deadline (`python_exit_loses_end_report.py`).
