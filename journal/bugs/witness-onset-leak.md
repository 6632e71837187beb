# `witness` leaked at the onset of a fault on some workers

**Found by** simulator seed 12052; [witness-quorum.md](../witness-quorum.md#an-onset-on-only-some-workers) has the trace. 10 of 55,000
onsets still leaked after the fix there.

**Cause.** Until a relay had seen a fault, a canary on any worker released a held frame.

**Fix.** Without a checker, only a canary on one of the frame's own workers replaces the 32 later frames. The scheduler sends it directly
after the attempt, on the same connection, with the same priority and a later deadline, so it cannot start earlier. It is tied to that
attempt by ID, because the start times that a relay estimates are too inexact to order two adjacent dispatches. `PoolMeter` adds one to the
dispatches for each frame while the relay sends such canaries, or is idle. The same 55,000 onsets have no leak.

| Option | Outcome in the simulator, with the opaque transform |
| --- | --- |
| Own canaries on busy relays too | `witness.toml` admits 637 of its 1,000 streams |
| A relay is quiet if its 32nd latest confirmed frame is 40 ms old | A queue looks like that, and the canaries lengthen it. `raised_quorum.toml` had 120,000 blanks per million instead of 3,200 (12 seeds). |
| A relay is quiet if 128 frames take 160 ms (chosen) | 5,300, with a worst seed of 14,400 against 15,800 |
| A wrong canary is retried on other workers | More quarantines: 267,000 blanks per million after a fault on all workers, against 200,000 before and 214,000 without the retry (48 seeds) |

**Cost.** A third dispatch for each frame below 800 frames/s on an event loop, so the pool admits a third fewer streams there. With 20
streams, utilization rose from 7.8 to 10.7% and the delay did not change. `witness.toml` is unchanged in three seeds: 2.002 dispatches, 2.0%
canaries, no blank. A transform with a checker pays nothing.

**A regression.** On a worker of one slot the canary waits for its frame, so a transform of 75 ms yields only black (`tests/regressions/workers/own_canary_blanks_slow_transform.py`).
I tried running such a canary on another worker if the frame has an [intact copy](plugin-looks-across-tiles.md), which left 4 of 60 frames black. An independent model test then made 8 of 8 onsets
leak with a fault that misses both copies, so I undid it (`parallel_canary_misses_onset.py`). A third vote instead would leave about 6% of the leaks, by calculation.
Such a pool therefore still serves nothing. The leader now refuses its streams and names the cause, once the measured frame and canary together exceed the deadline.
That rule first counted the network twice, and an independent model test found that it refused distant workers that serve (`distant_workers_refused_as_slow.py`). The canary now counts with the slot time that workers report.

**Open**, for a fault that misses both copies; `tests/regressions/recognition/cooperating_workers_reveal_face.py` returns such results on purpose. A canary cannot expose a fault that spares it: without
the copy, at a skip rate of 50% on all workers, 44 of 10,000 onsets leak, and 38 did before. Each further canary would only halve that. A busy relay still relies on 64 later results, which miss an onset on a fraction f of
the workers with 0.025 f² (1 − 0.7 f)⁶⁴, at most 6 × 10⁻⁶ for each frame. The first option would remove that.

**Test.** `tests/unit/dispatch/hold_canary_test.cpp`. `test_witness_stops_workers_that_skip_a_face_in_half_of_their_frames` failed
without the copy.

The random simulations now give their steady creators two thirds of the load if the transform is opaque.
