# Offline publishers blanked the other streams of a `Subscriber`

- **Found by** an independent model test of the clients: with 150 of 160 publishers offline, a drain cost the others up to 130 frames.
- **Cause.** Each refused retry was followed by an `Unsubscribe`, which no token's quota pays for, so the relay stopped reading the shared connection.
- **Fix.** The client sends none after an error. The relay charges a retry with an expired token to that token, not to the connection.
- **Cost.** None.
- **Test.** `tests/regressions/admission/vanished_publishers_blank_other_subscriptions.py`.
