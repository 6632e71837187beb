# A timeout around Python's `finish()` passed for success

- **Found by** an independent model test of the clients.
- **Symptom.** Leaving `async with` raised `CancelledError` in place of the `TimeoutError`, and a `TaskGroup` ignored it.
- **Cause.** `finish()` awaited the stream's task directly, so the timeout cancelled that task, and the next `await` raised its cancellation in the caller.
- **Fix.** `finish()` only waits for the task. Leaving the block cancels it, and later calls raise `RelayError`.
- **Cost.** After such a timeout, leaving the block takes up to 2 s.
- **Test.** `tests/regressions/python_client/python_finish_cancellation.py`.
