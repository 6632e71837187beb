# A retry without `expected_version` applied twice

Found by an independent model test of the registry, in 3 of 3 runs: `PUT ?request_id=ID`, a deletion, and the same `PUT` again registered the face again.

## Cause

The server redirected every such request to the current version. The fingerprint that identifies a retry includes the expected version, so the redirected retry was a new write.

## Fix

A creator's record lists the fingerprints and versions of its last 8 writes, and each write replaced the version before it. Before it redirects, the server computes the request's
fingerprint with each of those versions. On a match it waits for that write's acknowledgment and returns its version. A second fingerprint without the version would have
needed a new stored field, and would not have recognized writes from before the upgrade.

## Cost

The predecessor of the oldest listed write is unknown, so the bound is 7 later writes, not 8. A client that reused one `request_id` for separate writes with the same content now gets the first
one's answer. The manual's example had no `request_id` at all, and now has one.

## Tests

`tests/regressions/registry/plain_retry_applies_twice.py` and `test_retry_without_a_version_is_recognized_until_seven_later_writes`.
