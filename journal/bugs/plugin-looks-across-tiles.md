# A plugin that looks across tiles can pass conformance

**Found by** reading the check of [witness-quorum.md](../witness-quorum.md#plugins-that-look-across-tiles).

**Cause.** The check tries four frames. A plugin may react to any other content, so no finite set of frames can decide it. Under `witness`
such a plugin received one row, never a whole face, and behaved like a model that misses every face.

**Fix.** The relay checks each frame. Without a checker, a dispatch has the frame twice: intact, and below that with the decoys. A result counts only if both copies
have the same output. A plugin's checker runs once more, on the output in its own geometry.

The copy also exposes a worker that skips one tile. At a skip rate of 50% on all workers, `witness-leaks 0.5 10000 9 30` has no leak, and had 44.

| Other option, none of them built | Why not |
| --- | --- |
| The host calls the plugin once for each tile | It enforces the rule, but the plugin still hides nothing |
| Decoys in rows of their own | Their positions are no longer secret, so a fault in one part of each frame leaks with every plugin |
| One of the two workers receives the original geometry | That result has no decoys, so a skipped face leaks up to eight times as often |
| A copy in only some frames | The others leak |

**Cost.** Without a checker, workers receive, process and return twice the tiles. A transform whose time follows the tile count has half the capacity, and must
take under 57 ms for one copy. The simulator's service time does not depend on the size, so its scenarios do not show this.

A model that scales its whole input sees the copy at half its height.

**Large frames.** Two copies of over about 8,200 tiles exceed the worker protocol's limit. Such frames were first dispatched without the copy, and still leaked. They are now black, as
`invalid_input`, and are never dispatched. A higher limit was rejected: two copies of the largest frame exceed the 8 MiB of a message, and a worker that follows the published protocol would
refuse the dispatch and be quarantined. So `witness` no longer serves frames of 2 to 4 MB unless every configured transform has a checker.

**Test.** `tests/unit/verify/cross_tile_test.cpp` and `test_face_that_spans_tiles_is_never_emitted`, whose large frame leaks without that refusal.

## Regressions

An independent model test of the intact copy found two. The copy stays, because the old bug was a leak.

**One stream's cross-tile faces blanked the relay's other streams** (`cross_tile_frame_blanks_other_streams.py`), because differing copies counted as faults of the workers and raised the quorum.
Not counting them fixed that, but then a real fault no longer raised the quorum. Now two byte-equal results from different failure domains blame the input. Until a stream has had such a pair,
the first result counts at once, so an onset is noticed as early as before. A fault that changes the same tile of one copy on every worker now blanks only those frames; where it misses both copies, it is a miss of the model.

**Open: a plugin whose time follows the tile count** has half the capacity, and is all black above about 57 ms a frame (`intact_copy_blanks_slow_plugin.py`). The relay now logs that cause.

| Option, none of them built | Why not |
| --- | --- |
| Refuse the stream by extrapolating the canaries | They have 16 to 64 tiles and the case has 1,200, so noise would refuse streams that fit |
| Omit the copy when it is too slow | It reopens the leak |
| Send the two copies as concurrent dispatches | It would work on workers of several slots, but an attempt then has two results |

**Cost of the size check.** `witness.toml` ran three times each, alternately, on 25d8aae and d6d6bac. The relay's CPU time per frame was 221.2, 207.3 and 180.8 µs before, and 175.3, 195.8 and 208.4 µs after.
The host had 21 to 39% steal time, so this excludes only a large cost. All six runs missed the scenario's limits, with 24 to 40% of the frames black before and 21 to 35% after.
