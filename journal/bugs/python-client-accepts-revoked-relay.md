# The Python client accepted a revoked relay

**Found by** an independent model test of suspected bugs. With both relays revoked in the client's own `ca.crt`, they
received its token and 90 of 90 raw frames.

**Cause.** `Cluster` loaded `ca.crt` as `cadata`, which skips revocation lists.

**Fix.** `TlsContext.verify_server` compares the server's issuer name and serial number with every list in `ca.crt`, as
the C++ nodes do. It runs with the role check, before a token or frame is sent, on the wire protocol and on the face
API. A malformed list is a `ValueError`.

**Rejected, without building them.** `ssl.VERIFY_CRL_CHECK_LEAF` refuses every certificate whose CA has no list: all
controllers, and half of the relays during a change of CA. The `cryptography` package would be a new dependency of every
installed client, for two fields.

**Cost.** About 30 lines of DER parsing. A running client keeps the `ca.crt` with which it started.

**Tests.** `tests/regressions/python_client/python_client_accepts_revoked_relay.py`: 0 of 90 frames, and the error says "certificate
revoked".
