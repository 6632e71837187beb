# The witness verifier and the plugin interface

## The problem

A real detector has no cheap postcondition, so the relay must judge output that it cannot interpret. Agreement of two
workers is sound while one of them is right. What remained to learn was how often two are wrong together, and whether the
second dispatch can be avoided.

## The interface: tiles, not frames

| Option | For | Against |
| --- | --- | --- |
| The plugin adds and removes decoys in whole frames | Any geometry or codec | Secret positions, the comparison and the removal move into third-party code, and the removal step writes what viewers see |
| The plugin supplies one tile with a known answer (chosen) | One function serves canaries and decoys; the host owns all P1 logic | A tile's output may depend only on that tile |

In this format a face is one tile, so the limit costs nothing yet. A detector on real pictures needs the first option, as
a second ABI version. I did not build it. `conformance plugin` detects a plugin that breaks the limit.

Adding a whole row of decoys would keep the geometry, but doubles a 49 x 1 frame. The dispatched frame is therefore one
row of N + 8 tiles, and workers accept 64 tiles more than a publisher may send.

## Correlated faults, and the number of decoys

With `echo`, `stale`, `garbage`, `bit_flip` or `wrong_reference` on all 30 workers, no wrong frame passed in three
simulated runs each. **`skip_face` leaks.** Two workers that each miss one of s strangers and d stranger decoys agree on a
real one with probability s / (s + d)². Wrong frames among 27,000 in the simulator, six seeds:

| Decoys | Added bytes | Every worker, every request | Every worker, 1% of requests |
| --- | --- | --- | --- |
| 2 | 4% | 64, 55, 66, 67, 79, 75 | 2, 2, 2, 3, 2, 1 |
| 4 | 8% | 28, 25, 27, 36, 23, 36 | 2, 0, 0, 0, 1, 0 |
| 8 (chosen) | 16% | 7, 10, 7, 8, 5, 9 | 0, 0, 0, 0, 0, 0 |
| 16 | 33% | 3, 4, 5, 5, 2, 5 | 0, 0, 1, 0, 0, 0 |

I started with four, to save bytes. Eight leak 3.8 times less, for 1 to 3 µs more relay CPU (the machine's noise is of
that size). Sixteen halve it again for twice the bytes. No count gives zero. With eight on a real cluster, the two faults
leaked 7 and 1 frames, and 9 and 0 in a run on an overloaded machine. With half of the workers faulty the simulator gave
3, 0 and 2; with one whole failure domain, none.

My estimate for the 1% fault was three times too low at first: I counted one pair for each frame, but after a disagreement
the third worker can agree with either of the first two.

Considered and not built:

- **Discard the pending votes of a worker once it is caught.** At full scale a relay has 0.1 attempts in flight on a
  worker, so there is nothing to discard.
- **Different decoys for the two workers.** It would decorrelate a fault that depends on the position. The relay would
  have to build and hash a second frame, and faults that depend on the face itself stay correlated.

## Below two dispatches

**Decoys without a second worker** cost 1.00 dispatches. They stop wholesale faults, but three workers that miss a face
on 1% of requests leaked 9, 8 and 8 frames of 27,000, against 18 to 27 with no content check and none with the witness. A
second dispatch on a sample of frames lies between the two, so it cannot reach zero either.

**Comparing detections on consecutive frames** from different workers, with a second dispatch only when they differ. The
synthetic frames are independent of each other, so this is a model (`bench/verification/consecutive_frames_model.py`):
three strangers on average, three decoys, one faulty worker of six, no quarantine, 300,000 frames. A dropout is a frame
in which the detector loses a face.

| Mean stay | Dropouts | Previous frame: dispatches | Leaked per million | Previous and next: dispatches | Leaked per million |
| --- | --- | --- | --- | --- | --- |
| 10 s | 0% | 1.02 | 240 | 1.04 | 0 |
| 2 s | 0% | 1.09 | 1,187 | 1.18 | 20 |
| 2 s | 5% | 1.31 | 3,473 | 1.45 | 167 |
| 0.5 s | 5% | 1.47 | 4,437 | 1.67 | 327 |

It is cheap, and it leaks with a **single** faulty worker, where the witness leaks nothing: a worker that misses the face
that has just appeared reports exactly the previous frame's detections. Waiting for the next frame leaves only faces that
are detectable for one frame, but takes 33 ms of the deadline. The model is also generous, since it trusts that a reported
face was blurred; a corrupted output with a correct report passes. Rejected: P1 is a gate, and cost is not.

## Rolling upgrade

The transform version is part of the binding, canaries are made for each version, and compared attempts share one version.
On a real cluster, 12 workers were upgraded one by one under 10 streams of the opaque example: 2,488 frames of version 1,
2,113 of version 2, none black, no wrong result and no quarantine.

A worker that is alone with its version among a stream's six has no partner. With a fraction f upgraded, f (1 - f)^5 of
the pool is unusable for a stream, at most 6.7% at f = 1/6. This is arithmetic; an upgrade at full load was not measured.

## Result

`witness.toml` as written passed three times on an idle 32-core machine: no wrong frame, no blank, p99 32 ms, 2.000
dispatches per frame and 155 to 162 µs of relay CPU per frame.

Earlier, `witness.toml` passed in the simulator with three seeds (3,000-byte frames): 0, 1.1 and 0 blank per million. A copy with
30% of the nodes and streams (3 relays, 45 workers, 300 streams, the three gray workers and 2 slow ones) passed the same
limits on a real cluster of 8 cores:

| Transform | Wrong | Blank per million | p99 ms | Quarantine ms | Worker µs per dispatch |
| --- | --- | --- | --- | --- | --- |
| stand-in | 0 | 0 | 34 | 71 | 111 |
| opaque | 0 | 7.4 | 38 | 78 | 172 |
| opaque | 0 | 3.7 | 36 | 71 | 167 |

The first real fault table was taken while the machine compiled, and showed up to 886,000 blanks per million with three
faulty workers. The load generator was tens of milliseconds late in those runs; on reserved cores every such row has 0. The
wrong-frame counts were alike in both. The script now prints the generator's lag.

## A creator without a face

The promise check found a leak: all workers used a wrong reference, a creator had deleted their face, and two workers agreed on
another creator's face, who was in the frame. Without a reference the creator's decoy was one more stranger, so every decoy was
right. It was within the stated assumption, but unlike a missed face it can be detected.

| Option | Outcome |
| --- | --- |
| Document it | No fix |
| A decoy that shows the face which the worker wrongly uses | Not possible, since that face is unknown |
| A placeholder reference derived from the creator ID | Not built. I assumed that relays had to agree on it, but a worker's cache key includes the reference's hash. |
| A random placeholder reference for each event loop | Chosen. Its decoy must stay visible, so any other face fails. |

A real cluster with that fault on every worker leaked 5, 0 and 1 frames in three trials before, and 0 in three trials after.

The costs: such a stream now needs face loads like any other. And a real model could match a stranger to the random reference, as
it could to a registered one; the stand-in compares 16 random bytes. `checker` sees the whole result, and sends no placeholder.
