# Tests changed with the backend's API

| Test | Change | Reason, and what asserts the same |
| --- | --- | --- |
| `test_every_operation_follows_the_specification` | It skips the new operations, and its validator moved to `api_support.py` | They need streams, guests or an enroller. `test_backend_*.py` validates each response with the same function. Every earlier operation is still checked. |
| `mask_test.cpp`, `region_verifier_test.cpp`, `mask_gate_test.cpp`, `picture_fuzzer.cpp` | `creator_outlines` became `shown_faces` | A mask shows several persons. The assertions are unchanged. |
