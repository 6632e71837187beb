# A stream that needs over six workers was partly black

- **Found by** an independent model test of the frame path.
- **Symptom.** One stream of 240 frames/s on 24 workers with one slot of 30 ms lost 27 to 64% of its frames.
- **Cause.** Every affinity set had six workers.
- **Fix.** A set has two members for each worker that its stream would keep busy, and at least six. Refusing such streams was rejected on paper: with slow one-slot workers it refuses 30 frames/s in a pool of any size.
- **Tests.** `fast_stream_exceeds_affinity_set`.
