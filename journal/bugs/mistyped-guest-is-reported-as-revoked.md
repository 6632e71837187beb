# A mistyped guest ID was reported as revoked

`guest revoke` exited with 0 for any ID, so the real guest stayed visible. For a creator who was never registered it also wrote version 1, and a later import skipped that creator.

| Option | Result |
| --- | --- |
| 404 without a write | An addition that had timed out could still apply after the revocation. |
| Write a version, then answer 404 | A retry finds its write, and cannot tell whether it removed anybody: it would answer 200. |
| The same, with another fingerprint for a write without effect | Chosen. A retry gets the first attempt's answer. |

A creator without a face gets 404 without a write, because no addition can succeed at that version.

`test_concurrent_and_delayed_changes_of_guests_lose_nothing` now expects 404 for the revocation that precedes a delayed addition. It still requires that this addition fails.
