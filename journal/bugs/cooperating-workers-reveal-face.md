# Two cooperating workers revealed a face

**Found by** the mutation runs of [real-footage.md](../real-footage.md#mutations): a stranger was visible in 24 of 24 frames.

**Cause.** The relay trusted that an embedding belonged to its box. Workers can compute the creator's from the stream.

**Fix.** When the first result matches, `RecognitionPool` computes the embedding and the outline of that box on the relay, while the second
result is on its way. The creator is visible only if that matches too, and only inside all three ellipses. A frame whose job misses the
deadline is black. Running it on the event loop was rejected: six streams would need 2.7 s of each second.

**Cost.** About 15 ms of relay CPU time with AVX2, and at most that much delay, for each frame that shows the creator; the figure is
half of a worker's time for two embeddings. Each event loop loads the models four more times, and admits 200 frames/s by default,
which is fewer streams than before for pictures below 720p.

**Open.** With `strangers` or `witness`, cooperating workers can omit a face and answer canaries correctly. Only a relay that repeats
the whole detection could notice, and it would need no workers. `tests/regressions/recognition/cooperating_workers_reveal_face.py` is the expected
failure for `witness`. That of [skipping-workers-expose-strangers.md](skipping-workers-expose-strangers.md) shows the same results by chance with `strangers`.

**Test.** `WorkersThatReplayTheCreatorsEmbeddingRevealNothing`.
