# Python tried one address, and needed 9 s after a change of network

- **Found by** an independent model test of the clients.
- **Cause.** One timeout of 10 s covered sequential TCP attempts and the handshake.
- **Fix.** As in C++, the next address starts after 250 ms, and the TCP connection has its own timeout of 4 s.
- **Host names.** An independent model test (`python_fails_with_slow_resolver.py`) found that 4 s never outlast a failed name server, so names kept 10 s, and with that the bug.
  asyncio has one call for the lookup and the connection. `tcp.py` now gives the lookup 10 s and the connection 4 s: the stream opens 4.0 s after the change instead of 10.2 s.
- **Tests.** `tests/regressions/python_client/python_tries_one_address.py`, `python_slow_after_address_change.py` and `python_slow_after_address_change_with_names.py`.
