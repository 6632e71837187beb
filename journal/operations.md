# Installing, upgrading and fuzzing

The packages, units and runbook had been tested only in pieces: a test unpacked the packages and ran the units' command
lines by hand. This entry records following the documents from an empty machine.

## Under a booted systemd

A minimal Debian 12 from debootstrap, in QEMU with software emulation and 6 virtual CPUs.

| Attempt | Outcome |
| --- | --- |
| `-cpu max`, default clock source | Three etcd processes used 4.2 virtual CPUs while idle, and the relay lost the controllers every second. The guest had chosen the HPET, so every clock read was an emulated device access. |
| `-cpu Westmere`, `clocksource=tsc` | The packaged cluster came up at boot and carried 90 of 90 frames. etcd still used 3.6 virtual CPUs; natively the same idle members use 0.2 cores. |
| The same with a second relay and worker, on a host with a load of 70 | 203 s to the first leader. Too slow to judge a drain. |
| One store member and one controller, two relays, two workers | Used for the checks below. |

| Check | Result |
| --- | --- |
| Installing 0.2.0 over a running 0.1.0 | No process restarted, and an edited configuration was kept |
| `systemctl restart` of each worker and relay under a stream | 0 black frames for the workers. For the relays, 1 each (`deadline`) on a host with a load of 60, and 0 in a second run |
| SIGKILL of each role | Restarted once each, and no etcd was left behind |
| `systemctl reload` | All four roles reloaded their certificates |
| Hardening | No capabilities, no core files, no swap, read-only keys. More directives took `systemd-analyze security` from 5.4 to 2.1 without a refused system call in the logs. |

What was wrong:

- The deployment page ended with `status`, which fails for the first seconds, and never reached a stream.
- Purge left eight enabled units and Python's cache files.
- `face register -` opened `/dev/stdin`, which fails for a pipe under `sudo -u`.
- The documented plugin header and the plugin of `bench --transform opaque` were in no package.
- A client that is not the service user cannot read `ca.crt`, and no page said what to do.

`Type=notify` would make `systemctl restart` wait for readiness. Not built: a store member is ready only once the
others run, so starting the first host would block, and so would its boot. `PrivateDevices`, `ProtectClock` and
`MemoryDenyWriteExecute` are left out because they would break a plugin with a GPU or a JIT compiler.

The runbook's procedures for a backup and restore, two lost disks, defragmentation, certificate renewal and a wrong
face key were run once each, on ten nodes that had only their role's exported keys. All worked as written. The restore
was split over two pages, in an order that raised the registry alarm, and is now one list.

## Upgrading from 0.1.0

`tests/integration/test_upgrade.py` replaces all 13 nodes in turn, under 20 streams, short streams and face writes from
clients of both releases. It starts with 300 faces, one deletion and one override. With stores first, with workers first
and as a rollback, it had no black frame and kept every record. The 38 tests of 0.1.0 that use its Python client, its
wire client and the HTTP APIs pass against the new nodes.

With normal priority on a host with a load of 100 on 22 cores, the same test had 5 black frames (`deadline`). Tests that
allow no black frame need a machine that is not oversubscribed.

## Races in the test fixtures

| Symptom | Cause |
| --- | --- |
| A paused relay confirmed the end of a stream | SIGSTOP stops the other threads only after one thread has been scheduled to take it. `pause()` now waits for all. |
| A store's lock was still held after the test | The fixture killed the nodes before `up`, which restarted one. |
| A metric series appeared in the middle of the churn test | The counter of an outcome was created by its first occurrence. The usual outcomes now start at 0. |

## The demo showed no leak being stopped

It turned `worker-0` gray, but the stream used another worker, so the outcome was "0 wrong frames discarded". It now
picks the busiest worker, and searches the subscriber's bytes for face markers instead of trusting the word `verified`.

## Fuzzing node messages

The handlers of registry, health and placement messages had no fuzz target. Random bytes rarely get past a hello message,
a term or an incarnation, and a generator for each of 40 message types would go stale. `cluster_message_fuzzer` instead
runs a simulated cluster and corrupts messages in transit. Appending a protobuf field replaces a scalar or merges into a
submessage, so the mutations are structured without a schema, and new message types are covered when they are added.

It runs only 10 inputs per second under ASan. With libFuzzer's default length control, inputs were still 4 bytes long
after a minute (17,437 edges); without it they reach 19,400 in two minutes and 20,300 in seven.

Two defects came from other bad input. A key of 32,000 dotted components overflowed the stack inside toml++, for both
the configuration and scenarios. Python's protobuf only warns about a stray end-group tag and returns half a message.
