# `subscribe` wrote a log line between the frames

**Found by** an independent model test of the clients. With an empty `--token-file` during a move, a warning appeared in
the recording, and the exit code was 0.

**Cause.** Only nodes installed a logger, and spdlog's default one writes to standard output.

**Fix.** `main` installs a logger on standard error for every command. An application of the C++ library owns spdlog's
default logger itself, as docs/guides/clients.md says.

**Cost.** None.

**Tests.** `tests/regressions/security/token_warning_corrupts_output.py`.
