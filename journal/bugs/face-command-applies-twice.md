# One `face register` was applied twice

Found by an independent model test of request histories, in 3 of 3 runs.

## Symptom

A registration committed, and the command's connections broke. Another client wrote 7 faces and deleted the face. The command reconnected and registered its face again.

## Cause

An unconditional write took every 409 as proof that it had not been applied, and went on with the new version. A record remembers only 8 writes, so that proof had expired.

## Fix

A 409 says `may_have_applied` if the write that replaced the expected version has left the record. A client that has another attempt without an answer then stops with an unknown outcome.

The command's first request expects version 0, so that rule alone would have failed every write of a creator with over 8 writes while one controller was down. The record therefore keeps
the fingerprint of its first write. An independent model test of the fix found that a retry without `expected_version`, as Python sends, was still redirected past
that fingerprint (`python_first_registration_applies_twice.py`). It now gets the 409 too.

## Cost

9 bytes in the record of a creator with over 8 writes. A hedged write that 8 others overtake fails, although it may not have been applied.

Test: `tests/regressions/registry/face_command_applies_twice.py`.
