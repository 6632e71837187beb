# `keys revoke` replaced a symbolic link

**Found by** an independent model test of the operator's tools, by reading, as the same mistake as one in `backup`. If
`ca.crt` was a link to the file that is distributed, the revocation never reached that file.

**Cause.** `write_private_file` renamed its temporary file over the link.

**Fix.** It replaces the link's target, and refuses a device, FIFO or socket.

**Cost.** The target's directory must be writable.

**Tests.** `KeysTest.RevocationReachesTheTargetOfALinkedBundle`.
