# What each success, final error and "healthy" rests on

Most wrong answers took missing evidence for a good or final one. So an independent model test went through the operator's commands, and asked of each answer what proves it. The clients and connectors were
reviewed with their fixes.

## Changed

| Answer | It rested on | It now needs |
| --- | --- | --- |
| [`audit` "no leak"](audit-coverage.md) | One stream's records that span the period | Records or a proven downtime of every relay |
| [`force-black --undo` 0](bugs/undo-misses-direct-override.md), [`admin overrides` 0](bugs/override-list-is-stale.md) | One controller's memory | The store's consensus, and a relay's message since the request |
| [`drain-relay --undo` 0](bugs/drain-undo-ignored.md) | One of the drain's two sources | The only source |
| [404 for a node](bugs/isolated-controller-denies-nodes.md) | One controller's connections | A majority of controllers, each in contact with relays |
| [`is_set`](bugs/override-id-forgotten.md) | The request's method | The stored result |
| [Forget 200, and the page's "live" and "done"](bugs/page-misreports-outages.md) | Memory; a stream's opening; fixed text | The store; a recent report; the leader's ready relays |
| `healthy` | The leader's probe of the store | Also [each follower's access](bugs/follower-without-store-reported-healthy.md), [each member's progress](store-leader-faults.md), and [each relay's lease group](bugs/healthy-without-lease-groups.md) |
| [`NO_CAPACITY`](bugs/idle-pool-refuses-after-relay-restart.md) | Any ready relay's count of workers | A relay that has had time to find them |
| [`keys generate`, `export` and `revoke` 0](bugs/keys-commands-report-false-success.md) | Written files | Usable keys, a valid certificate, and one that a revocation ends |
| `restore` 0 without `--input` | Complete change records | Also a registry to repair |
| `publish` 0 | The demuxer's end of input | The last HTTP chunk, the declared length, or the SRT sender's shutdown |
| `subscribe` 0 | The end of `--grace` | Every frame of each stream, and a recent answer that no later stream exists |
| Any command's 0 | No exception | Also a flushed standard output |
| The return of Python's `finish()` | The end of its task, also by cancellation | The stored end |

## Unchanged

`backup`, `restore` with a backup, `face`, `token`, `conformance worker`, and the `/readyz` of relays and store members held. These remain weak:

- A controller's `/readyz` is 200 without the store and during an alarm, [on purpose](bugs/follower-without-store-reported-healthy.md).
- `admin forget-relays` is kept in the controllers' memory, so their restart drops it. `status` then names the wait again.
- `admin page-url` prints the first controller's URL if none answers.

A worker's `/readyz`, and `conformance` for plugins and detectors, were not reviewed.
