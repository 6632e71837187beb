# An idle Python publisher with `timeout=1` failed on a healthy relay

- **Found by** an independent model test of the clients.
- **Cause.** The timeout counted from the last message, and an idle publisher pings only after 1 s.
- **Fix.** It does not expire while a relay that has answered is not silent. That costs nothing.
- **Test.** `tests/regressions/python_client/python_short_timeout_fails_idle_publisher.py`.
