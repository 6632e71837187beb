# An applied face write was reported as refused

Found by an independent model test of the clients, in 3 of 3 runs with both libraries. A write waited for a killed relay's lease, its token expired, and the client's own retry got 403. The caller
was told that nothing had been written, but the face was registered.

Both clients took one attempt's refusal for the result of the call. A 403 after another attempt of a write is now an unknown outcome, also for overrides, and the C++ client first waits for the attempts in flight.
The cost is that a wrong token gives "may have been applied" while a controller is down.

Test: `tests/regressions/registry/applied_face_write_reported_as_refused.py`.

## libcurl's own repetitions

libcurl repeats a request whose reused connection closes without a response, and neither client counted that attempt. It was found by reading;
`HttpTest.RepeatsOnlyAReadAfterItsReusedConnectionCloses` then got the second server's 404 for a `PUT`, a `POST` and a `DELETE` that the first had received.

| Option | Outcome |
| --- | --- |
| Count libcurl's sends in `has_other_attempts` | Fixes `face` only. A repeated etcd transaction would still report a failed condition for its own write. |
| `CURLOPT_FRESH_CONNECT` for writes | A TLS handshake for each store transaction |
| **Abort the second send in `CURLOPT_PREREQFUNCTION`** | Chosen. Every caller already takes an error for an unknown outcome, and retries by its own rules. |

The cost is one such error when a server closes an idle connection just as a write is sent. The Python client opens a connection for each attempt.
