# An override's removal ignored a condition that it did not understand

Found by an independent model test of the HTTP API: with an outdated version in `expectedVersion` or `If-Match`, a `DELETE` got 200 and removed a later `force-black`.

The face routes had their own checks for unknown parameters and conditional headers, and the override routes had none. Both now use `HttpRequest::find_unsupported_parameter`, which
also covers `If-Unmodified-Since` and imports. The cost is a 400 for a parameter that used to be ignored.

Test: `tests/regressions/overrides/misspelled_condition_removes_override.py`.
