# An applied face write was reported as refused

Found by an independent model test of the clients, in 3 of 3 runs with both libraries. A write waited for a killed relay's lease, its token expired, and the client's own retry got 403. The caller
was told that nothing had been written, but the face was registered.

Both clients took one attempt's refusal for the result of the call. A 403 after another attempt of a write is now an unknown outcome, also for overrides, and the C++ client first waits for the attempts in flight.
The cost is that a wrong token gives "may have been applied" while a controller is down.

Test: `tests/regressions/applied_face_write_reported_as_refused.py`.
