# A failed progress message ended the stream

**Found by** an independent model test of the clients. With standard error on a full disk or a closed pipe, `publish`
died at its next move, and viewers got 34 to 38 of 240 frames.

**Cause.** `fmt::print` throws if a write fails, on the event loop and again in the handler of `main`, and SIGPIPE had
its default action. `up` had the same mistake where it reports a node's exit.

**Fix.** Progress lines are dropped if standard error cannot take them, and the three commands ignore SIGPIPE. A closed
output of `subscribe` is an error with exit code 1. A closed standard error is opened on `/dev/null`, so that `--output`
cannot get its descriptor.

**Rejected, without building them.** The nodes' log thread would reorder progress and the final error.

**Cost.** Progress lines are lost while the log's pipe is full.

**Tests.** `tests/regressions/operations/failed_progress_output_aborts_stream.py`.
