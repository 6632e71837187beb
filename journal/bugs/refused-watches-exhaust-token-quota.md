# Refused watches used up a shared token's quota

- **Found by** an independent model test with 18 viewers on a token for 20. The leader and the standby restarted, and a drain 5 s later cost 14 viewers up to 2.9 s of frames.
- **Cause.** Each viewer repeats its watch every 200 ms until the standby has the stream. Those refusals were charged to the quota that the watches and resumes then needed.
- **Fix.** Requests for a stream that the relay lacks have their own quota.
- **Cost.** A token can send twice as many requests.
- **Test.** `tests/regressions/delivery/refused_watches_exhaust_token_quota.py`.
