# `subscribe` ignored signals while its output blocked

- **Found by** an independent model test of the clients.
- **Symptom.** With a paused player, or a FIFO without a reader, only SIGKILL ended it.
- **Cause.** The output is written on the event loop, and the signal's handler only posted a task to that loop.
- **Fix.** The handler also sets an alarm. After 5 s, or 20 s while the encoder completes its file, the process exits with 1 and says that the output is incomplete.
- **Rejected, on paper.** A writer thread: a write that never returns needs the same deadline, and the blocked loop is the backpressure that the relay should see.
- **Cost.** The loop polls for the signal every 50 ms.
- **Test.** `tests/regressions/operations/subscribe_ignores_signals_when_output_blocks.py`.
