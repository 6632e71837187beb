# The MediaMTX example took unblurred video unencrypted

**Found by** a model's review of the project's own records. The ingest server listened for RTMP and SRT on every
interface, so a phone's video and password crossed the network in the clear. The password that reads unblurred video was
on the command lines of the shell, `publish` and the codec, and in the pilot on that of `sudo`.

**Cause.** The example left encryption to the operator, and a URL could be passed only as an argument.

**Fix.** Phones push with RTMPS. RTMP and SRT listen on loopback, where `publish` reads them. `--input` and `--output`
accept `env:NAME`, the codec always gets its URL from the environment, and the pilot passes the passwords on standard input.

**Rejected, without building them.** An SRT passphrase encrypts the video but not `streamid`, whose password also
permits an RTMPS push. With the passphrase as the only credential, the path would be open to anonymous RTMPS pushes.

**Cost.** The ingest server needs a certificate, phones need a new URL, and SRT from a phone needs an encrypted tunnel.
The published delays were measured with plain RTMP on loopback.

**Tests.** `test_unchanged_example_exposes_no_input_and_no_password`. The pilot's test pushes with RTMPS.
