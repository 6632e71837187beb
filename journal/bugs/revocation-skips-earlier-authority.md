# A revocation skipped the certificate of an earlier CA

**Found by** an independent model test of the guards. During a change of CA, `keys revoke --node` exited with 0, and a
worker still accepted the node's first certificate.

**Cause.** `revoke_node` skipped the certificates of another issuer, even if `ca.crt` still trusted it.

**Fix.** Nodes and clients apply a list by the issuer's name, and every generated node CA has the same name, so the
current CA's list now covers the earlier certificates too. If a trusted CA has another name, the command revokes what it
can and fails, naming each certificate that remains valid.

**Rejected, without building them.** Always failing would leave a compromised node trusted until the change of CA is
complete.

**Cost.** A third-party client that applies a list only to the CA that signed it still accepts the earlier certificate.

**Tests.** `tests/regressions/security/revocation_skips_earlier_authority.py`, and
`KeysTest.RevocationFailsWhileACertificateOfAnotherAuthorityRemainsValid`.
