# `keys` commands reported success without their effect

Found by independent model tests of the operator's tools. Each command exited with 0 because it had written its files. Each now refuses, and names the remedy.

- `keys generate` said "is complete" without a role's private key, and after replacing a missing `face-encryption.secret`, which cannot decrypt the stored faces.
- `keys export` exported a revoked certificate.
- `keys revoke` accepted a CA's own certificate, which is withdrawn by removing it from `ca.crt`.

The fixes have no cost. Tests: `KeysTest.Refuses*`.
