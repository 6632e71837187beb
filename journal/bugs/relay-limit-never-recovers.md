# A relay's limit never rose with slow workers

- **Found by** an independent model test of the frame path.
- **Symptom.** With workers of 97 ms, half of the streams were still shed 25 s after a brief CPU shortage.
- **Cause.** The limit rose only without late frames, and a frame is late after 93 ms.
- **Fix.** Late frames count only within 0.5 s of a busy sample. One idle sample cannot decide it, because an overloaded loop has those too.
- **Tests.** `relay_limit_never_recovers_with_slow_workers`.
