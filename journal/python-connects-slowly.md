# Python tried one address, and needed 9 s after a change of network

- **Found by** an independent model test of the clients.
- **Cause.** One timeout of 10 s covered sequential TCP attempts and the handshake.
- **Fix.** As in C++, the next address starts after 250 ms, and the TCP connection has its own timeout of 4 s.
- **What remains.** A host name keeps 10 s: an independent model test (`python_fails_with_slow_resolver.py`) found that 4 s never outlast a failed name server.
- **Tests.** `tests/regressions/python_tries_one_address.py` and `python_slow_after_address_change.py`.
