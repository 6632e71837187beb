# A plugin that looks across tiles can pass conformance

**Found by** reading the check of [witness-quorum.md](witness-quorum.md#plugins-that-look-across-tiles). It is **open**.

**Cause.** The check tries four frames. A plugin may react to any other content, so no finite set of frames can decide it. Under `witness`
such a plugin never receives a whole face, and behaves like a model that misses every face.

| Option, none of them built | Why not |
| --- | --- |
| The host calls the plugin once for each tile | It enforces the rule, but the plugin still hides nothing |
| Decoys in rows of their own, which keeps the geometry | Their positions are no longer secret, so a fault in one part of each frame leaks with every plugin |
| One of the two workers receives the original geometry | It would turn the leak into a disagreement. But that result has no decoys between its tiles, and dispatch needs a payload and a binding for each attempt. |

**Test.** `test_conformance_refuses_every_plugin_that_looks_across_tiles` is an expected failure.
